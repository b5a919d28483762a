/* The conformant profile: one call puts a tag before a reading, and the result goes to the
 * send call of any LoRaWAN stack or modem. It needs no session key and no frame counter.
 *
 * C99, with no heap, no global state and no tables. */
#ifndef REWEAVE_TAG_H
#define REWEAVE_TAG_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define REWEAVE_TAG_LEN 8

/* The flags of an uplink's FCtrl, as LoRaWAN has them. */
#define REWEAVE_FCTRL_ADR 0x80
#define REWEAVE_FCTRL_ADR_ACK_REQ 0x40
#define REWEAVE_FCTRL_ACK 0x20
#define REWEAVE_FCTRL_CLASS_B 0x10
/* With this, a damaged frame is recovered only if its header and MIC arrive whole. */
#define REWEAVE_FCTRL_UNKNOWN 0x0f

/* Encrypts one block in place with AES-128 under the meter's tag key, and returns false if it could not. */
typedef bool (*reweave_tag_aes)(void *context, uint8_t block[16]);

/* Writes the tag and then the reading to payload, which needs room for reading_len + REWEAVE_TAG_LEN
 * bytes and may overlap the reading. port and confirmed must be those that the stack is then given.
 * fctrl is the flags that the stack will send. It must be REWEAVE_FCTRL_UNKNOWN unless you are
 * sure of those, and that the stack will add no MAC commands.
 *
 * It returns the payload's length, or 0 if AES failed, the reading is not 1 to 231 bytes, or the port is not
 * 1 to 223. The payload is then untouched. */
size_t reweave_tag_reading(uint8_t *payload, const uint8_t *reading, size_t reading_len,
                           uint8_t port, bool confirmed, uint8_t fctrl, reweave_tag_aes aes, void *context);

#ifdef __cplusplus
}
#endif

#endif
