/* Every frame starts as an ordinary LoRaWAN 1.0.x data uplink:
 *
 *     MHDR 1 | DevAddr 4 | FCtrl 1 | FCnt 2 | FOpts 0-15 | FPort 0-1 | FRMPayload | MIC 4
 *
 * A frame of any other profile is then made from it, as frame/README.md specifies.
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

/* REWEAVE_NO_FULL saves about 1,000 bytes of flash and 1,100 of stack. It is off, since a meter then
 * cannot send the full profile. Define it if yours never will. See journal/frame-version-3.md. */
#ifdef REWEAVE_NO_SPREAD /* which leaves out full too */
#define LAST_PROFILE REWEAVE_STRONG
#else
#ifdef REWEAVE_NO_FULL
#define LAST_PROFILE REWEAVE_SPREAD
#else
#define LAST_PROFILE REWEAVE_FULL
#endif

/* Spread and full
 *
 * Such a frame is a word of lean's code, with other bits chosen to be the
 * computed ones. Lean's rules are 43 equations, each a bit of a word:
 *
 *     counter 8 | prefix 7 | checksum 24 | chunk checks 4
 *
 * A full frame has eight more for each of its residues. A frame bit's column
 * says which equations it is in. */

enum {
    LEAN_CHECKSUM_BITS = 24,
    CHECKSUM_EQUATIONS_AT = COUNTER_BITS + PREFIX_BITS,
    CHUNK_EQUATIONS_AT = CHECKSUM_EQUATIONS_AT + LEAN_CHECKSUM_BITS,
    LEAN_EQUATIONS = CHUNK_EQUATIONS_AT + LEAN_CHUNKS,
    HAS_FULL = LAST_PROFILE == REWEAVE_FULL,
    MAX_RESIDUES = HAS_FULL ? 5 : 0, /* a control byte and four check bytes */
    MAX_EQUATIONS = LEAN_EQUATIONS + 8 * MAX_RESIDUES,
    SET_BYTES = (MAX_EQUATIONS + 7) / 8,
    SLOTS = 92,
    FIRST_SLOT_NIBBLE = 7
};

/* A bit for each equation, or for each parity bit. */
struct set {
    uint8_t bytes[SET_BYTES];
};

static void add_if(struct set *sum, const struct set *more, unsigned condition)
{
    for (size_t i = 0; i < SET_BYTES && condition; i++)
        sum->bytes[i] ^= more->bytes[i];
}

static void flip_if(uint8_t *bytes, size_t at, unsigned condition)
{
    bytes[at / 8] ^= (uint8_t)(condition << at % 8);
}

/* The residues' equations follow lean's. */
static void make_set(struct set *set, uint64_t lean, uint64_t residues)
{
    uint64_t word = lean | residues << LEAN_EQUATIONS;

    for (size_t i = 0; i < SET_BYTES; i++, word >>= 8) {
        if (i == 8)
            word = residues >> (64 - LEAN_EQUATIONS);
        set->bytes[i] = (uint8_t)word;
    }
}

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

/* Spread, version 2 of full and version 3 of full each place the slots in their own way. */
enum placing { EVEN, AT_THE_ENDS, EARLY };

/* Returns the nibble of slot t of count, which lie evenly from one nibble up to another. */
static size_t evenly(size_t t, size_t count, size_t first, size_t end)
{
    return first + (size_t)((uint32_t)(2 * t + 1) * (end > first ? end - first : 0) / (2 * count));
}

static size_t slot_nibble(size_t t, size_t len, enum placing placing)
{
    const size_t last = 2 * len - 1, even = evenly(t, SLOTS, FIRST_SLOT_NIBBLE, last);
    size_t nibble = FIRST_SLOT_NIBBLE + t / 4;

    if (placing == AT_THE_ENDS)
        return t < 16 ? nibble : t < 76 ? evenly(t - 16, 60, 11, last - 4) : last - 4 + (t - 76) / 4;
    if (t >= 36)
        nibble = t < 56 ? 16 + (t - 36) * 4 / 5 : evenly(t - 56, SLOTS - 56, 32, last);
    return placing == EARLY && nibble < even ? nibble : even;
}

/* Finds the slots of a frame, from its last bit to its first. */
struct slots {
    enum placing placing;
    size_t left;
    unsigned in_nibble;
};

static unsigned is_slot(struct slots *s, size_t at, size_t len)
{
    if (at % 4 == 3) {
        s->in_nibble = at / 4 == 2 * len - 1 ? 0x7 : 0; /* the prefix's top three bits */
        for (; s->left > 0 && slot_nibble(s->left - 1, len, s->placing) == at / 4; s->left--)
            s->in_nibble |= 1u << (s->left - 1) % 4;
    }
    return s->in_nibble >> at % 4 & 1u;
}

/* Inverts, in place, the matrix of the parity bits' columns as they are found.
 * Each equation starts with a parity bit of its own that is not in the frame. */
struct solver {
    size_t equations;
    struct set flips[MAX_EQUATIONS]; /* the parity bits that change one equation and no other */
    uint16_t at[MAX_EQUATIONS];      /* where each is, or 0 if it is still not in the frame */
};

static void begin_solving(struct solver *s, size_t equations)
{
    memset(s, 0, sizeof *s);
    for (s->equations = equations; equations-- > 0;)
        flip_if(s->flips[equations].bytes, equations, 1);
}

static void solve(struct set *flips, const struct solver *s, const struct set *equations)
{
    memset(flips, 0, sizeof *flips);
    for (size_t i = 0; i < s->equations; i++)
        add_if(flips, &s->flips[i], bit(equations->bytes, i));
}

/* Makes a slot a parity bit, if its column is independent of those so far. */
static bool take_as_parity(struct solver *s, const struct set *column, size_t at)
{
    struct set same; /* these bits together do what the slot does */

    solve(&same, s, column);
    for (size_t i = 0; i < s->equations; i++) {
        if (s->at[i] == 0 && bit(same.bytes, i)) {
            flip_if(same.bytes, i, 1);
            for (size_t j = 0; j < s->equations; j++)
                add_if(&s->flips[j], &same, bit(s->flips[j].bytes, i));
            s->at[i] = (uint16_t)at;
            return true;
        }
    }
    return false;
}

/* A residue is zero just if the cargo's CRC has no feedback while it takes that byte. So the last bits of
 * feedback serve as the residues' equations, the very last as the highest. Each input bit changes them
 * as the next one does, a step earlier. */
struct feedback {
    uint32_t reg;
    uint64_t column; /* its highest bit is the last feedback */
};

static uint64_t next_feedback(struct feedback *f, size_t steps)
{
    for (; steps > 0; steps--) {
        f->column = f->column >> 1 | (uint64_t)(f->reg & 1u) << 63;
        f->reg = shift(f->reg, 0x82f63b78);
    }
    return f->column;
}

/* The columns of the residues, from a frame's last bit to its first. The CRC takes the bits
 * as they would lie in version 2: 32 for the NwkAddr, 56 for the tag, and then the cargo. */
struct residue_columns {
    struct slots slots;
    struct feedback cargo, tag;
    uint16_t parity_at[LEAN_EQUATIONS];
};

static void begin_residues(struct residue_columns *r, struct solver *solver, size_t len)
{
    const struct slots slots = {AT_THE_ENDS, SLOTS, 0};
    const struct feedback start = {1, 0};
    struct columns columns = {len, LEAN_CHUNKS, 0, 1, 1};
    struct set column;

    r->slots = slots;
    begin_solving(solver, LEAN_EQUATIONS);
    for (size_t at = 8 * len; at-- > 0;) {
        make_set(&column, next_column(&columns, at), 0);
        if (is_slot(&r->slots, at, len))
            take_as_parity(solver, &column, at);
    }
    memcpy(r->parity_at, solver->at, sizeof r->parity_at);
    r->slots = slots;
    r->cargo = r->tag = start;
    next_feedback(&r->tag, 8 * (len - LEAN_OVERHEAD) + 56 - TAG_BITS);
}

static uint64_t next_residue_column(struct residue_columns *r, size_t at, size_t len)
{
    const unsigned slot = is_slot(&r->slots, at, len);

    for (size_t i = 0; i < LEAN_EQUATIONS && slot; i++)
        if (r->parity_at[i] == at)
            return 0;
    if (at >= NWK_ADDR_BITS && !slot)
        return next_feedback(&r->cargo, 1);
    return next_feedback(&r->tag, at == NWK_ADDR_BITS - 1 ? 1 + 32 - NWK_ADDR_BITS : 1);
}

/* Makes a frame of len bytes from the cargo_len bytes at the start of out. The rest of the cargo's room is for
 * residues, of which the first is control and the others are zero. It goes from the last bit to the first, so
 * no bit is written before it is read. */
static void spread(struct reweave_frame *out, uint32_t addr, uint32_t fcnt, size_t len, size_t cargo_len,
                   uint8_t control, enum placing placing, const uint8_t mac[BLOCK])
{
    const size_t residue_bits = HAS_FULL ? 8 * (len - LEAN_OVERHEAD - cargo_len) : 0;
    struct columns columns = {len, LEAN_CHUNKS, 0, 1, 1};
    struct slots slots = {placing, SLOTS, 0};
    struct residue_columns residues;
    struct solver solver;
    struct set column, wrong, flips;
    size_t tag_left = TAG_BITS, cargo_left = 8 * (len - LEAN_OVERHEAD);
    uint64_t feedback = 0;
    uint32_t reg = 0;

    for (size_t i = 0; i < 8; i++, control >>= 1) {
        reg ^= control & 1u;
        feedback |= (reg & 1u) << i;
        reg = shift(reg, 0x82f63b78);
    }
    make_set(&wrong, (fcnt & 0xff) | addr >> NWK_ADDR_BITS << COUNTER_BITS, feedback);
    if (residue_bits > 0)
        begin_residues(&residues, &solver, len);
    begin_solving(&solver, LEAN_EQUATIONS + residue_bits);

    for (size_t at = 8 * len, byte = 0; at-- > 0;) {
        const unsigned slot = is_slot(&slots, at, len);
        unsigned value = 0;

        feedback = residue_bits > 0 ? next_residue_column(&residues, at, len) >> (64 - residue_bits) % 64 : 0;
        make_set(&column, next_column(&columns, at), feedback);
        if (at < NWK_ADDR_BITS) {
            value = addr >> at & 1u;
        } else if (!slot && --cargo_left < 8 * cargo_len) {
            value = bit(out->bytes, cargo_left);
        } else if (!take_as_parity(&solver, &column, at)) {
            tag_left--;
            value = bit(mac, tag_left < TAG_BITS / 8 * 8 ? tag_left : tag_left + 8 - TAG_BITS % 8);
        }
        add_if(&wrong, &column, value);
        byte = byte << 1 | value;
        if (at % 8 == 0)
            out->bytes[at / 8] = (uint8_t)byte;
    }

    /* Every register starts at 1, which adds what a first bit of 1 would. */
    make_set(&column, crc_equations(columns.checksum, columns.fold) | (uint64_t)((1u << LEAN_CHUNKS) - 1) << CHUNK_EQUATIONS_AT,
             feedback);
    add_if(&wrong, &column, 1);
    solve(&flips, &solver, &wrong);
    for (size_t i = 0; i < solver.equations; i++)
        flip_if(out->bytes, solver.at[i], bit(flips.bytes, i));
    out->len = len;
}

/* A full frame's cargo takes the place of the reading:
 *
 *     usual     encrypted reading
 *     explicit  encrypted payload | port | FOpts
 *
 * An explicit frame has a residue for its control byte, and any frame one for each byte that is left in its last block. */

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

/* Replaces the standard frame in out, of msg_len bytes without its MIC, with a full one.
 * It returns false, and leaves out as it is, if there is none of at most `most` bytes. */
static bool full(struct reweave_frame *out, size_t msg_len, uint32_t addr, const struct reweave_uplink *u,
                 bool usual, size_t most, const uint8_t mac[BLOCK])
{
    uint8_t *cargo = out->bytes;
    uint8_t residue = (uint8_t)((out->bytes[CTRL_AT] | (u->header.confirmed ? CONTROL_CONFIRMED : 0)) ^ CONTROL_MASK);
    size_t at = u->payload_len, len = LEAN_OVERHEAD + at + (usual ? 0 : !u->no_port + u->fopts_len + 1);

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
    spread(out, addr, u->fcnt, len, at, residue, EARLY, mac);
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
    if (HAS_FULL && s->profile == REWEAVE_FULL)
        return full(out, msg_len, s->addr, u, usual, most, mac);
#endif
    if (s->profile == REWEAVE_PLAIN || !usual || len > most)
        return false;
#ifndef REWEAVE_NO_SPREAD
    if (s->profile == REWEAVE_SPREAD) {
        memmove(out->bytes, out->bytes + HEADER_LEN, u->payload_len);
        spread(out, s->addr, u->fcnt, len, u->payload_len, 0, EVEN, mac);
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
