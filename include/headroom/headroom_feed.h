// The C interface for publishing prices. It mirrors headroom/feed.h, which has the full rules.
//
// Any thread may make any call. Prices are in millionths.
#ifndef HEADROOM_HEADROOM_FEED_H
#define HEADROOM_HEADROOM_FEED_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct headroom_feed headroom_feed;

// On failure returns NULL and puts the cause in `error`.
headroom_feed* headroom_feed_open(const char* cluster_file, char* error, size_t error_size);
void headroom_feed_close(headroom_feed* feed);

// These two return NULL, or else why the value was not taken, such as "unknown_symbol".
const char* headroom_feed_price(headroom_feed* feed, const char* symbol, int64_t price);
const char* headroom_feed_volatility(headroom_feed* feed, const char* symbol, double volatility);

void headroom_feed_heartbeat(headroom_feed* feed);
size_t headroom_feed_volatilities_waiting(const headroom_feed* feed);

#ifdef __cplusplus
}
#endif

#endif
