/* The meter's side of Reweave: one call turns an uplink into the bytes to send.
 *
 * C99, with no heap, no global state and no tables. AES is the platform's, and
 * is asked for by key name, so keys can stay in a secure element. */
#ifndef REWEAVE_H
#define REWEAVE_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define REWEAVE_FRAME_VERSION 3
#define REWEAVE_MAX_FRAME 255

enum reweave_profile { REWEAVE_PLAIN, REWEAVE_LEAN, REWEAVE_STRONG, REWEAVE_SPREAD, REWEAVE_FULL };

/* The two keys of a LoRaWAN 1.0.x session. */
enum reweave_key { REWEAVE_NWK_S_KEY, REWEAVE_APP_S_KEY };

/* Encrypts one block in place with AES-128, and returns false if it could not. */
typedef bool (*reweave_aes)(void *context, enum reweave_key key, uint8_t block[16]);

/* The part of a LoRaWAN header that rarely changes for a meter. */
struct reweave_header {
    bool confirmed, adr, ack;
    uint8_t port;
};

/* A further uplink that the meter sends in its profile, such as a daily log. */
struct reweave_format {
    struct reweave_header header;
    size_t reading_len; /* no two formats of a meter have the same */
};

/* The address, headers and lengths must be what the service has registered for the meter. */
struct reweave_session {
    uint32_t addr;
    enum reweave_profile profile;
    struct reweave_header usual; /* frames that leave out their header stand for this one */
    size_t reading_len;          /* and for a payload of this length */
    reweave_aes aes;
    void *aes_context;
    const struct reweave_format *other_formats; /* or for one of these */
    size_t other_format_count;                  /* may be 0 */
};

struct reweave_uplink {
    uint32_t fcnt; /* the full counter; never use one twice for different payloads */
    struct reweave_header header;
    const uint8_t *payload; /* in the clear */
    size_t payload_len;

    /* Any of these makes the frame plain, unless the profile is full. Class B always does. */
    const uint8_t *fopts;
    size_t fopts_len; /* at most 15 */
    bool adr_ack_req, class_b;
    bool no_port; /* neither port nor payload */

    /* The data rate that this transmission will use. */
    uint8_t spreading_factor; /* 7 to 12, or 0 for FSK; a full frame fills that rate's last block */
    /* The most bytes on the air, any radio CRC included: the region's largest MACPayload at
     * this rate and dwell time, plus 7. A longer frame goes as plain. 0 sets no limit. */
    size_t max_on_air;
};

struct reweave_frame {
    size_t len;
    /* The radio's payload CRC must be set to this for every frame: it is how
     * stations tell plain frames from the others. */
    bool radio_crc;
    uint8_t bytes[REWEAVE_MAX_FRAME];
};

enum reweave_status {
    REWEAVE_OK,
    REWEAVE_BAD_SESSION, /* no AES, an unknown profile, or a reading length twice or outside 1 to 231 */
    REWEAVE_BAD_UPLINK,  /* too long for a frame, a payload with no port, or FOpts with port 0 */
    REWEAVE_AES_FAILED
};

/* Writes the frame for an uplink: in the session's profile if that can express
 * it within max_on_air, and otherwise as plain LoRaWAN. On any error, out->len is 0. */
enum reweave_status reweave_encode(const struct reweave_session *session,
                                   const struct reweave_uplink *uplink,
                                   struct reweave_frame *out);

#ifdef __cplusplus
}
#endif

#endif
