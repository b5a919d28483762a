/* Every frame starts as an ordinary LoRaWAN 1.0.x data uplink:
 *
 *     MHDR 1 | DevAddr 4 | FCtrl 1 | FCnt 2 | FOpts 0-15 | FPort 0-1 | FRMPayload | MIC 4
 *
 * A frame of any other profile is then made from it, as docs/frame.md specifies.
 * Bits are counted from the least significant of each byte. */
#include "reweave.h"

#include <string.h>

enum {
    BLOCK = 16,
    ADDR_AT = 1,
    CTRL_AT = 5,
    FCNT_AT = 6,
    MIC_LEN = 4,
    MAX_FOPTS = 15,
    HEADER_LEN = 9, /* with a port and no FOpts */
    LEAN_OVERHEAD = 15,
    STRONG_OVERHEAD = 24,
    MAX_READING = REWEAVE_MAX_FRAME - STRONG_OVERHEAD,
    RELAY_PORT = 226 /* which uses the network key, as port 0 does */
};

/* LoRaWAN */

static void put_le(uint8_t *dst, uint32_t value, size_t len)
{
    for (; len > 0; len--, value >>= 8)
        *dst++ = (uint8_t)value;
}

/* The block from which both the key stream (kind 0x01) and the MIC (kind 0x49) start. */
static void uplink_block(uint8_t block[BLOCK], uint8_t kind, uint32_t addr, uint32_t fcnt, size_t last)
{
    memset(block, 0, BLOCK);
    block[0] = kind;
    put_le(block + 6, addr, 4);
    put_le(block + 10, fcnt, 4);
    block[15] = (uint8_t)last;
}

/* Writes all of the standard frame but its MIC, and returns the length, or 0 if AES failed. */
static size_t write_message(uint8_t *msg, const struct reweave_session *s, const struct reweave_uplink *u)
{
    const enum reweave_key key =
        u->header.port == 0 || u->header.port == RELAY_PORT ? REWEAVE_NWK_S_KEY : REWEAVE_APP_S_KEY;
    uint8_t stream[BLOCK];
    size_t len = 8;

    msg[0] = u->header.confirmed ? 0x80 : 0x40;
    put_le(msg + ADDR_AT, s->addr, 4);
    msg[CTRL_AT] = (uint8_t)(u->header.adr << 7 | u->adr_ack_req << 6 | u->header.ack << 5 |
                             u->class_b << 4 | (int)u->fopts_len);
    put_le(msg + FCNT_AT, u->fcnt, 2);
    for (size_t i = 0; i < u->fopts_len; i++)
        msg[len++] = u->fopts[i];
    if (!u->no_port)
        msg[len++] = u->header.port;
    for (size_t i = 0; i < u->payload_len; i++) {
        if (i % BLOCK == 0) {
            uplink_block(stream, 0x01, s->addr, u->fcnt, i / BLOCK + 1);
            if (!s->aes(s->aes_context, key, stream))
                return 0;
        }
        msg[len++] = u->payload[i] ^ stream[i % BLOCK];
    }
    return len;
}

/* Multiplies by x in CMAC's field, with no branch on the secret. */
static void cmac_double(uint8_t block[BLOCK])
{
    unsigned carry = 0x87u & (0u - (block[0] >> 7u));
    for (size_t i = BLOCK; i-- > 0;) {
        const unsigned byte = block[i];
        block[i] = (uint8_t)(byte << 1 ^ carry);
        carry = byte >> 7;
    }
}

/* The AES-CMAC (RFC 4493) whose first four bytes are the MIC, and whose first bits are the tag. */
static bool message_mac(uint8_t mac[BLOCK], const struct reweave_session *s, uint32_t fcnt,
                        const uint8_t *msg, size_t len)
{
    uint8_t subkey[BLOCK] = {0};

    uplink_block(mac, 0x49, s->addr, fcnt, len);
    for (size_t i = 0; i < len; i++) {
        if (i % BLOCK == 0 && !s->aes(s->aes_context, REWEAVE_NWK_S_KEY, mac))
            return false;
        mac[i % BLOCK] ^= msg[i];
    }
    if (!s->aes(s->aes_context, REWEAVE_NWK_S_KEY, subkey))
        return false;
    cmac_double(subkey);
    if (len % BLOCK != 0) {
        mac[len % BLOCK] ^= 0x80;
        cmac_double(subkey);
    }
    for (size_t i = 0; i < BLOCK; i++)
        mac[i] ^= subkey[i];
    return s->aes(s->aes_context, REWEAVE_NWK_S_KEY, mac);
}

/* XORs the 20 bits of the tag that follow the MIC with the AppSKey's fingerprint, so that the tag
 * proves that key too. They are never all zero, or the frame would pass for one of version 1. */
static bool prove_app_key(uint8_t mac[BLOCK], const struct reweave_session *s)
{
    uint8_t print[BLOCK];

    memset(print, 0x01, BLOCK);
    if (!s->aes(s->aes_context, REWEAVE_APP_S_KEY, print))
        return false;
    print[0] |= (print[0] | print[1] | print[2] >> 4) == 0;
    for (size_t i = 0; i < 3; i++)
        mac[MIC_LEN + i] ^= print[i];
    return true;
}

/* Lean and strong */

enum {
    NWK_ADDR_BITS = 25,
    PREFIX_BITS = 7,
    FOLDED_PREFIX_BITS = 4,
    COUNTER_BITS = 8,
    TAG_BITS = 52,
    LEAN_CHUNKS = 4,
    CRC_BYTES = 10 /* the widest CRC's register */
};

/* A CRC that shifts right, from a register of 1. poly is least significant byte first. */
struct crc {
    uint8_t width;
    uint8_t poly[CRC_BYTES];
};

struct layout {
    uint8_t overhead, chunks;
    struct crc chunk_check, checksum;
};

static const struct crc fold_crc = {16, {0xbc, 0xa6}};

static const struct layout layouts[] = {
    /* lean */ {LEAN_OVERHEAD, LEAN_CHUNKS, {1, {0x1}}, {24, {0xd3, 0x08, 0xa3}}},
    /* strong */ {STRONG_OVERHEAD, 8, {3, {0x6}}, {76, {0xd3, 0x08, 0xa3, 0x85, 0x88, 0x6a, 0x3f, 0x24, 0x44, 0x0b}}},
};

static unsigned bit(const uint8_t *bytes, size_t at)
{
    return (unsigned)bytes[at / 8] >> at % 8 & 1u;
}

/* Returns where the bits end in dst. */
static size_t xor_bits(uint8_t *dst, size_t dst_at, const uint8_t *src, size_t src_at, size_t count)
{
    for (; count > 0; count--, dst_at++, src_at++)
        dst[dst_at / 8] ^= (uint8_t)(bit(src, src_at) << dst_at % 8);
    return dst_at;
}

/* Feeds bits from to end of src into a register. */
static void crc_update(uint8_t reg[CRC_BYTES], const struct crc *crc, const uint8_t *src, size_t from, size_t end)
{
    for (; from < end; from++) {
        const unsigned feedback = 0u - ((reg[0] ^ bit(src, from)) & 1u);
        unsigned above = 0;
        for (size_t i = (crc->width + 7u) / 8; i-- > 0;) {
            const unsigned byte = reg[i];
            reg[i] = (uint8_t)((byte >> 1 | above << 7) ^ (crc->poly[i] & feedback));
            above = byte;
        }
    }
}

/* Replaces the standard frame in out with a lean or strong one:
 *
 *     body:   NwkAddr 25 | encrypted reading | tag | counter 8 | checksum | prefix 7
 *     frame:  body bits, chunk check | body bits, chunk check | ...
 */
static void compact(struct reweave_frame *out, const struct reweave_session *s, size_t reading_len,
                    const uint8_t mac[BLOCK])
{
    const struct layout *l = &layouts[s->profile - REWEAVE_LEAN];
    const uint8_t *msg = out->bytes;
    uint8_t body[REWEAVE_MAX_FRAME] = {0}, fold[CRC_BYTES] = {1}, checksum[CRC_BYTES] = {1};
    size_t at, checksum_at, prefix_at;

    at = xor_bits(body, 0, msg + ADDR_AT, 0, NWK_ADDR_BITS);
    at = xor_bits(body, at, msg + HEADER_LEN, 0, 8 * reading_len);
    at = xor_bits(body, at, mac, 0, TAG_BITS / 8 * 8);
    at = xor_bits(body, at, mac + TAG_BITS / 8, 8 - TAG_BITS % 8, TAG_BITS % 8);
    crc_update(fold, &fold_crc, body, 0, at);

    xor_bits(body, at, msg + FCNT_AT, 0, COUNTER_BITS);
    checksum_at = xor_bits(body, at, fold, 0, COUNTER_BITS);
    prefix_at = checksum_at + l->checksum.width;
    xor_bits(body, prefix_at, msg + ADDR_AT, NWK_ADDR_BITS, PREFIX_BITS);
    xor_bits(body, prefix_at, fold, COUNTER_BITS, FOLDED_PREFIX_BITS);

    crc_update(checksum, &l->checksum, body, 0, checksum_at);
    crc_update(checksum, &l->checksum, body, prefix_at, prefix_at + PREFIX_BITS);
    xor_bits(body, checksum_at, checksum, 0, l->checksum.width);

    out->len = reading_len + l->overhead;
    memset(out->bytes, 0, out->len);
    for (size_t k = 0, from = 0, taken = 0; k < l->chunks; k++) {
        const size_t end = 8 * ((k + 1) * out->len / l->chunks), check_at = end - l->chunk_check.width;
        uint8_t check[CRC_BYTES] = {1};

        xor_bits(out->bytes, from, body, taken, check_at - from);
        crc_update(check, &l->chunk_check, out->bytes, from, check_at);
        xor_bits(out->bytes, check_at, check, 0, l->chunk_check.width);
        taken += check_at - from;
        from = end;
    }
}

#ifdef REWEAVE_NO_SPREAD /* which leaves out full too */
#define LAST_PROFILE REWEAVE_STRONG
#else
#define LAST_PROFILE REWEAVE_FULL

/* Spread and full
 *
 * Such a frame is a word of lean's code, with other bits chosen to be the
 * computed ones. Lean's rules are 43 equations, each a bit of a word:
 *
 *     counter 8 | prefix 7 | checksum 24 | chunk checks 4
 *
 * A frame bit's column says which equations it is in. */

enum {
    LEAN_CHECKSUM_BITS = 24,
    CHECKSUM_EQUATIONS_AT = COUNTER_BITS + PREFIX_BITS,
    CHUNK_EQUATIONS_AT = CHECKSUM_EQUATIONS_AT + LEAN_CHECKSUM_BITS,
    EQUATIONS = CHUNK_EQUATIONS_AT + LEAN_CHUNKS,
    SLOTS = 92,
    FIRST_SLOT_NIBBLE = 7,
    FULL_END_SLOTS = 16
};

/* Gives the columns of a lean frame, from its last bit to its first. In that
 * order, what a bit adds to a CRC is a register of 1 that shifts once a bit. */
struct columns {
    size_t len, chunk, from_end; /* from_end counts bits of the body */
    uint32_t checksum, fold;
};

static uint32_t shift(uint32_t reg, uint32_t poly)
{
    return reg >> 1 ^ (poly & (0u - (reg & 1u)));
}

static uint64_t crc_equations(uint32_t checksum, uint32_t fold)
{
    return (uint64_t)checksum << CHECKSUM_EQUATIONS_AT | (fold & ((1u << (COUNTER_BITS + FOLDED_PREFIX_BITS)) - 1));
}

static uint64_t next_column(struct columns *c, size_t at)
{
    const bool is_check = at + 1 == 8 * (c->chunk * c->len / LEAN_CHUNKS);
    uint64_t column;
    size_t i;

    c->chunk -= is_check;
    column = (uint64_t)(1u << c->chunk) << CHUNK_EQUATIONS_AT;
    if (is_check)
        return column;
    i = c->from_end++;
    if (i >= PREFIX_BITS && i < PREFIX_BITS + LEAN_CHECKSUM_BITS)
        return column | crc_equations((uint32_t)1 << (PREFIX_BITS + LEAN_CHECKSUM_BITS - 1 - i), 0);
    c->checksum = shift(c->checksum, 0xa308d3);
    column |= crc_equations(c->checksum, 0);
    if (i < PREFIX_BITS)
        return column | 1u << (CHECKSUM_EQUATIONS_AT - 1 - i);
    if (i < CHUNK_EQUATIONS_AT)
        return column | 1u << (CHUNK_EQUATIONS_AT - 1 - i);
    c->fold = shift(c->fold, 0xa6bc);
    return column | crc_equations(0, c->fold);
}

/* Returns the nibble of slot t, if so many slots lie side by side at each end. */
static size_t slot_nibble(size_t t, size_t len, size_t at_each_end)
{
    const size_t first = FIRST_SLOT_NIBBLE + at_each_end / 4, end = 2 * len - 1 - at_each_end / 4;
    const size_t between = SLOTS - 2 * at_each_end;

    if (t < at_each_end)
        return FIRST_SLOT_NIBBLE + t / 4;
    t -= at_each_end;
    if (t >= between)
        return end + (t - between) / 4;
    return first + (size_t)((uint32_t)(2 * t + 1) * (end - first) / (2 * between));
}

/* Returns the slots in a nibble, as four bits. *left counts down the slots, so
 * nibbles must come from the last to the first. */
static unsigned slots_in(size_t nibble, size_t len, size_t at_each_end, size_t *left)
{
    unsigned slots = nibble == 2 * len - 1 ? 0x7 : 0; /* the prefix's top three bits */

    for (; *left > 0; --*left) {
        const size_t t = *left - 1;
        if (slot_nibble(t, len, at_each_end) != nibble)
            break;
        slots |= 1u << t % 4;
    }
    return slots;
}

/* Inverts, in place, the matrix of the parity bits' columns as they are found.
 * Each equation starts with a parity bit of its own that is not in the frame. */
struct solver {
    uint64_t flips[EQUATIONS]; /* the parity bits that change one equation and no other */
    uint64_t open;             /* those that are still not in the frame */
    uint16_t at[EQUATIONS];    /* where the others are */
};

static uint64_t solve(const struct solver *s, uint64_t equations)
{
    uint64_t flips = 0;

    for (size_t i = 0; i < EQUATIONS; i++, equations >>= 1)
        flips ^= s->flips[i] & (0u - (equations & 1u));
    return flips;
}

/* Makes a slot a parity bit, if its column is independent of those so far. */
static bool take_as_parity(struct solver *s, uint64_t column, size_t at)
{
    const uint64_t same = solve(s, column); /* these bits together do what the slot does */
    uint64_t replaced = 1;

    for (size_t i = 0; i < EQUATIONS; i++, replaced <<= 1) {
        if (same & s->open & replaced) {
            for (size_t j = 0; j < EQUATIONS; j++)
                s->flips[j] ^= s->flips[j] & replaced ? same ^ replaced : 0;
            s->open ^= replaced;
            s->at[i] = (uint16_t)at;
            return true;
        }
    }
    return false;
}

/* Makes a frame of len bytes from the cargo at the start of out. It goes from the last
 * bit to the first, so no bit is written before it is read. */
static void spread(struct reweave_frame *out, uint32_t addr, uint32_t fcnt, size_t len, size_t at_each_end,
                   const uint8_t mac[BLOCK])
{
    struct columns columns = {len, LEAN_CHUNKS, 0, 1, 1};
    struct solver solver;
    size_t slots_left = SLOTS, tag_left = TAG_BITS, cargo_left = 8 * (len - LEAN_OVERHEAD);
    unsigned slots = 0;
    uint64_t wrong = (fcnt & 0xff) | addr >> NWK_ADDR_BITS << COUNTER_BITS, flips;

    solver.open = 0;
    for (size_t i = 0; i < EQUATIONS; i++) {
        solver.flips[i] = solver.open + 1;
        solver.open |= solver.flips[i];
    }

    for (size_t at = 8 * len, byte = 0; at-- > 0;) {
        const uint64_t column = next_column(&columns, at);
        unsigned value = 0;

        if (at % 4 == 3)
            slots = slots_in(at / 4, len, at_each_end, &slots_left);
        if (at < NWK_ADDR_BITS) {
            value = addr >> at & 1u;
        } else if (!(slots >> at % 4 & 1u)) {
            value = bit(out->bytes, --cargo_left);
        } else if (!take_as_parity(&solver, column, at)) {
            tag_left--;
            value = bit(mac, tag_left < TAG_BITS / 8 * 8 ? tag_left : tag_left + 8 - TAG_BITS % 8);
        }
        wrong ^= column & (0u - (uint64_t)value);
        byte = byte << 1 | value;
        if (at % 8 == 0)
            out->bytes[at / 8] = (uint8_t)byte;
    }

    /* Every register starts at 1, which adds what a first bit of 1 would. */
    wrong ^= crc_equations(columns.checksum, columns.fold) | (uint64_t)((1u << LEAN_CHUNKS) - 1) << CHUNK_EQUATIONS_AT;
    flips = solve(&solver, wrong);
    for (size_t i = 0; i < EQUATIONS; i++, flips >>= 1)
        out->bytes[solver.at[i] / 8] |= (uint8_t)((flips & 1u) << solver.at[i] % 8);
    out->len = len;
}

/* A full frame's cargo takes the place of the reading:
 *
 *     usual     encrypted reading | check bytes
 *     explicit  encrypted payload | port | FOpts | control | check bytes
 */

enum { CONTROL_CONFIRMED = 0x10, CONTROL_MASK = 0x6f };

/* Returns the longest frame that takes the airtime of len bytes. LoRa sends whole
 * blocks, and the first shares its room with the radio's header. */
static size_t block_end(size_t len, size_t sf)
{
    size_t end;

    if (sf < 7 || sf > 12)
        return len;
    for (end = sf - 7; end < 2 * len;) /* in nibbles */
        end += sf >= 11 ? sf - 2 : sf;
    return end / 2;
}

static uint32_t cargo_crc(uint32_t reg, const uint8_t *bytes, size_t len)
{
    for (size_t i = 0; i < 8 * len; i++)
        reg = shift(reg ^ bit(bytes, i), 0x82f63b78);
    return reg;
}

/* Replaces the standard frame in out, of msg_len bytes without its MIC, with a full one.
 * It returns false, and leaves out as it is, if there is none of at most `most` bytes. */
static bool full(struct reweave_frame *out, size_t msg_len, uint32_t addr, const struct reweave_uplink *u,
                 bool usual, size_t most, const uint8_t mac[BLOCK])
{
    uint8_t *cargo = out->bytes, start[11];
    uint8_t residue = (uint8_t)((out->bytes[CTRL_AT] | (u->header.confirmed ? CONTROL_CONFIRMED : 0)) ^ CONTROL_MASK);
    size_t at = u->payload_len, len = LEAN_OVERHEAD + at + (usual ? 0 : !u->no_port + u->fopts_len + 1);
    uint32_t crc;

    if (most > LEAN_OVERHEAD + MAX_READING)
        most = LEAN_OVERHEAD + MAX_READING;
    if (u->class_b || residue == 0 || len > most)
        return false;
    len = block_end(len, u->spreading_factor);
    if (len > most)
        len = most;

    memmove(cargo, out->bytes + msg_len - at, at);
    if (usual)
        residue = 0;
    else if (!u->no_port)
        cargo[at++] = u->header.port;
    for (size_t i = 0; i < u->fopts_len; i++)
        cargo[at++] = u->fopts[i];

    put_le(start, addr & (((uint32_t)1 << NWK_ADDR_BITS) - 1), 4);
    memcpy(start + 4, mac, 7);
    start[10] >>= 8 - TAG_BITS % 8;
    crc = cargo_crc(cargo_crc(1, start, sizeof start), cargo, at);
    for (; at < len - LEAN_OVERHEAD; at++, residue = 0) {
        cargo[at] = (uint8_t)(crc ^ residue);
        crc = cargo_crc(crc, cargo + at, 1);
    }
    spread(out, addr, u->fcnt, len, FULL_END_SLOTS, mac);
    return true;
}

#endif

/* Choosing the profile */

/* Format 0 is the usual one. */
static struct reweave_format format(const struct reweave_session *s, size_t i)
{
    const struct reweave_format usual = {s->usual, s->reading_len};
    return i == 0 ? usual : s->other_formats[i - 1];
}

static bool lengths_are_valid(const struct reweave_session *s)
{
    for (size_t i = 0; i <= s->other_format_count; i++) {
        const size_t len = format(s, i).reading_len;
        if (len < 1 || len > MAX_READING)
            return false;
        for (size_t j = 0; j < i; j++)
            if (format(s, j).reading_len == len)
                return false;
    }
    return true;
}

static bool has_format(const struct reweave_session *s, const struct reweave_uplink *u)
{
    for (size_t i = 0; i <= s->other_format_count; i++) {
        const struct reweave_format f = format(s, i);
        if (u->payload_len == f.reading_len)
            return u->header.confirmed == f.header.confirmed && u->header.adr == f.header.adr &&
                   u->header.ack == f.header.ack && u->header.port == f.header.port &&
                   u->fopts_len == 0 && !u->adr_ack_req && !u->class_b;
    }
    return false;
}

/* Replaces the standard frame in out, of msg_len bytes without its MIC, with one in the
 * session's profile. It returns false, and leaves out as it is, if the uplink must go as plain. */
static bool use_profile(struct reweave_frame *out, size_t msg_len, const struct reweave_session *s,
                        const struct reweave_uplink *u, const uint8_t mac[BLOCK])
{
    const bool usual = has_format(s, u);
    const size_t most = u->max_on_air != 0 ? u->max_on_air : REWEAVE_MAX_FRAME;
    const size_t len = u->payload_len + (s->profile == REWEAVE_STRONG ? STRONG_OVERHEAD : LEAN_OVERHEAD);

#ifdef REWEAVE_NO_SPREAD
    (void)msg_len;
#else
    if (s->profile == REWEAVE_FULL)
        return full(out, msg_len, s->addr, u, usual, most, mac);
#endif
    if (s->profile == REWEAVE_PLAIN || !usual || len > most)
        return false;
#ifndef REWEAVE_NO_SPREAD
    if (s->profile == REWEAVE_SPREAD) {
        memmove(out->bytes, out->bytes + HEADER_LEN, u->payload_len);
        spread(out, s->addr, u->fcnt, len, 0, mac);
        return true;
    }
#endif
    compact(out, s, u->payload_len, mac);
    return true;
}

enum reweave_status reweave_encode(const struct reweave_session *s, const struct reweave_uplink *u,
                                   struct reweave_frame *out)
{
    uint8_t mac[BLOCK];
    size_t len;

    out->len = 0;
    if (s->aes == NULL || (unsigned)s->profile > LAST_PROFILE || !lengths_are_valid(s))
        return REWEAVE_BAD_SESSION;
    if (u->fopts_len > MAX_FOPTS || (u->no_port ? u->payload_len > 0 : u->header.port == 0 && u->fopts_len > 0) ||
        u->payload_len > REWEAVE_MAX_FRAME - HEADER_LEN - MIC_LEN - u->fopts_len)
        return REWEAVE_BAD_UPLINK;

    len = write_message(out->bytes, s, u);
    if (len == 0 || !message_mac(mac, s, u->fcnt, out->bytes, len) ||
        (s->profile != REWEAVE_PLAIN && !prove_app_key(mac, s)))
        return REWEAVE_AES_FAILED;
    out->radio_crc = !use_profile(out, len, s, u, mac);
    if (out->radio_crc) {
        memcpy(out->bytes + len, mac, MIC_LEN);
        out->len = len + MIC_LEN;
    }
    return REWEAVE_OK;
}
