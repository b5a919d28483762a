/* The tag is the first 8 bytes of the AES-CMAC (RFC 4493) of this, as docs/frame.md specifies:
 *
 *     0x52 | confirmed | port | FCtrl, or 0x0f if it is unknown or has FOpts | 12 zeros | reading */
#include "reweave_tag.h"

#include <string.h>

enum { BLOCK = 16, MAX_READING = 231, MAX_PORT = 223 };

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

size_t reweave_tag_reading(uint8_t *payload, const uint8_t *reading, size_t reading_len,
                           uint8_t port, bool confirmed, uint8_t fctrl, reweave_tag_aes aes, void *context)
{
    uint8_t mac[BLOCK] = {0x52}, subkey[BLOCK] = {0};

    if (reading_len < 1 || reading_len > MAX_READING || port < 1 || port > MAX_PORT || !aes(context, subkey))
        return 0;
    mac[1] = confirmed;
    mac[2] = port;
    mac[3] = fctrl & REWEAVE_FCTRL_UNKNOWN ? REWEAVE_FCTRL_UNKNOWN : fctrl;
    for (size_t i = 0; i < reading_len; i++) {
        if (i % BLOCK == 0 && !aes(context, mac))
            return 0;
        mac[i % BLOCK] ^= reading[i];
    }
    cmac_double(subkey);
    if (reading_len % BLOCK != 0) {
        mac[reading_len % BLOCK] ^= 0x80;
        cmac_double(subkey);
    }
    for (size_t i = 0; i < BLOCK; i++)
        mac[i] ^= subkey[i];
    if (!aes(context, mac))
        return 0;
    memmove(payload + REWEAVE_TAG_LEN, reading, reading_len);
    memcpy(payload, mac, REWEAVE_TAG_LEN);
    return reading_len + REWEAVE_TAG_LEN;
}
