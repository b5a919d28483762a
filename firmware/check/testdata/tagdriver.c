/* Reads a tag key, a port, C or -, FCtrl and a reading on each line, and prints the payload. */
#include <inttypes.h>
#include <openssl/evp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "conformant/reweave_tag.h"

struct platform {
    uint8_t key[16];
    int calls, fail_at; /* call number fail_at fails */
};

static bool aes(void *context, uint8_t block[16])
{
    struct platform *p = context;
    EVP_CIPHER_CTX *c = EVP_CIPHER_CTX_new();
    int n;
    bool ok = EVP_EncryptInit_ex(c, EVP_aes_128_ecb(), NULL, p->key, NULL) && EVP_EncryptUpdate(c, block, &n, block, 16);
    EVP_CIPHER_CTX_free(c);
    return ok && ++p->calls != p->fail_at;
}

static size_t unhex(uint8_t *dst, const char *text)
{
    size_t n = strlen(text) / 2;
    for (size_t i = 0; i < n; i++)
        sscanf(text + 2 * i, "%2" SCNx8, &dst[i]);
    return n;
}

int main(void)
{
    char key[33], flag[2], text[601];
    uint8_t port, fctrl, reading[300], payload[308];
    struct platform p;

    while (scanf("%32s %" SCNu8 " %1s %2" SCNx8 " %600s", key, &port, flag, &fctrl, text) == 5) {
        const size_t len = unhex(reading, text);
        unhex(p.key, key);
        p.calls = p.fail_at = 0;
        memcpy(payload, reading, len); /* in place, as firmware with one buffer would */
        const size_t n = reweave_tag_reading(payload, payload, len, port, flag[0] == 'C', fctrl, aes, &p);
        for (size_t i = 0; i < n; i++)
            printf("%02x", payload[i]);
        puts(n == 0 ? "refused" : "");
        for (p.fail_at = p.calls; p.fail_at > 0; p.fail_at--) {
            p.calls = 0;
            if (reweave_tag_reading(payload, reading, len, port, flag[0] == 'C', fctrl, aes, &p) != 0)
                return EXIT_FAILURE;
        }
    }
    return EXIT_SUCCESS;
}
