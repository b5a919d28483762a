/* Reads the input half of test vectors, one a line, and prints the output half.
 * It supplies AES from OpenSSL, as a meter would from its own platform. */
#include <inttypes.h>
#include <openssl/evp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "reweave.h"

struct platform {
    uint8_t keys[2][16];
    int calls, fail_at; /* call number fail_at fails */
};

static bool aes(void *context, enum reweave_key key, uint8_t block[16])
{
    struct platform *p = context;
    EVP_CIPHER_CTX *c = EVP_CIPHER_CTX_new();
    int n;
    bool ok = EVP_EncryptInit_ex(c, EVP_aes_128_ecb(), NULL, p->keys[key], NULL) &&
              EVP_EncryptUpdate(c, block, &n, block, 16);
    EVP_CIPHER_CTX_free(c);
    return ok && ++p->calls != p->fail_at;
}

/* "-" is no bytes. */
static size_t unhex(uint8_t *dst, const char *text)
{
    size_t n = strlen(text) / 2;
    for (size_t i = 0; i < n; i++)
        sscanf(text + 2 * i, "%2" SCNx8, &dst[i]);
    return n;
}

static struct reweave_header header(const char *flags, uint8_t port)
{
    struct reweave_header h = {strchr(flags, 'C'), strchr(flags, 'A'), strchr(flags, 'K'), port};
    return h;
}

/* The frame must be the same if the usual format is one of the meter's others,
 * and a length that the meter has twice must be refused. */
static bool works_as_other_format(struct reweave_session s, const struct reweave_uplink *u, const struct reweave_frame *want)
{
    const struct reweave_format other = {s.usual, s.reading_len};
    struct reweave_frame f;

    s.other_formats = &other;
    s.other_format_count = 1;
    s.usual.port++;
    if (reweave_encode(&s, u, &f) != REWEAVE_BAD_SESSION)
        return false;
    for (s.reading_len = 1; s.reading_len == other.reading_len || s.reading_len == u->payload_len;)
        s.reading_len++;
    return reweave_encode(&s, u, &f) == REWEAVE_OK && f.len == want->len && f.radio_crc == want->radio_crc &&
           !memcmp(f.bytes, want->bytes, f.len);
}

int main(void)
{
    char line[1500], profile[8], nwk[33], app[33], usual[8], flags[8], fopts[601], payload[601];
    uint8_t usual_port, port, fopts_bytes[300], payload_bytes[300];
    struct platform p;
    struct reweave_session s = {.aes = aes, .aes_context = &p};
    struct reweave_uplink u = {.fopts = fopts_bytes, .payload = payload_bytes};
    struct reweave_frame f;

    while (fgets(line, sizeof line, stdin)) {
        if (sscanf(line, "%7s %zu %" SCNx32 " %32s %32s %7s %" SCNu8 " %" SCNu32 " %7s %" SCNu8 " %600s %600s %" SCNu8 " %zu",
                   profile, &s.reading_len, &s.addr, nwk, app, usual, &usual_port, &u.fcnt, flags, &port, fopts, payload,
                   &u.spreading_factor, &u.max_on_air) != 14)
            return EXIT_FAILURE;
        s.profile = !strcmp(profile, "lean")     ? REWEAVE_LEAN
                    : !strcmp(profile, "strong") ? REWEAVE_STRONG
                    : !strcmp(profile, "spread") ? REWEAVE_SPREAD
                    : !strcmp(profile, "full")   ? REWEAVE_FULL
                                                 : REWEAVE_PLAIN;
        s.usual = header(usual, usual_port);
        unhex(p.keys[REWEAVE_NWK_S_KEY], nwk);
        unhex(p.keys[REWEAVE_APP_S_KEY], app);
        u.header = header(flags, port);
        u.adr_ack_req = strchr(flags, 'R');
        u.class_b = strchr(flags, 'B');
        u.no_port = strchr(flags, 'N');
        u.fopts_len = unhex(fopts_bytes, fopts);
        u.payload_len = unhex(payload_bytes, payload);

        p.calls = p.fail_at = 0;
        if (reweave_encode(&s, &u, &f) != REWEAVE_OK) {
            puts("refused");
            continue;
        }
        printf("%s ", f.radio_crc ? "crc-on" : "crc-off");
        for (size_t i = 0; i < f.len; i++)
            printf("%02x", f.bytes[i]);
        putchar('\n');

        const int calls = p.calls;
        if (!works_as_other_format(s, &u, &f)) {
            fputs("the frame differs as another format\n", stderr);
            return EXIT_FAILURE;
        }
        for (p.fail_at = calls; p.fail_at > 0; p.fail_at--) {
            p.calls = 0;
            if (reweave_encode(&s, &u, &f) != REWEAVE_AES_FAILED || f.len != 0) {
                fprintf(stderr, "a failure of AES call %d still gave a frame\n", p.fail_at);
                return EXIT_FAILURE;
            }
        }
    }
    return feof(stdin) ? EXIT_SUCCESS : EXIT_FAILURE;
}
