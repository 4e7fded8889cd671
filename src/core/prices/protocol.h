// What the feed, the relays and their subscribers say to each other.
//
// Both hops work alike. Moves hold the latest price of every name that changed between two places
// in the feed, so they bring anyone who is between those places up to the second. Nothing is
// queued for a slow link or kept for resending: a later message just covers a longer stretch, and
// a snapshot is the stretch from the start.
//
// A follower pings each publisher with its place, and the Echo has the Moves from there. It asks
// one of them to go on sending Moves between pings. Echoes also relate the two clocks, so that all
// Moves prove how fresh they are, having made only one trip.
#pragma once

#include <bit>
#include <vector>

#include "prices/digest.h"
#include "protocol/node.h"

namespace headroom::prices {

// While nothing moves, a proof of prices is as old as both hops' pings together, and a gateway
// stops once it is `blind_max` old. Snapshots are large, and are asked for less often.
inline constexpr Duration ping_interval = 8ms;
inline constexpr Duration relay_ping_interval = 4ms;
inline constexpr Duration snapshot_interval = 25ms;
// Moves prove themselves, so while they come with no such gap, pings only compare the clocks.
inline constexpr Duration stream_gap_max = 6ms;
inline constexpr Duration streamed_ping_interval = 20ms;
// Meanwhile another relay is asked this seldom, since each of its answers repeats the stream.
inline constexpr Duration spare_ping_interval = 60ms;
// A follower asks again until its answer has come. One with this many bytes, or a multiple, is
// given as many snapshot intervals, or its repeats would leave no time to deliver it.
inline constexpr std::size_t bytes_per_snapshot_interval = 256 << 10;
// Moves stop for a follower that has been silent for this long.
inline constexpr Duration subscription_term = 4 * snapshot_interval;
// A follower turns to another relay once that one proves prices newer by this much.
inline constexpr Duration relay_lag_max = 10ms;
static_assert(relay_lag_max > ping_interval * 5 / 8 + relay_ping_interval,
              "or a quiet market would look like a lag");

// What the feed says of a figure besides. It stands until the next tick, so none can be missed.
struct Remark {
    static constexpr std::uint32_t confirmed_bit = 1U << 31;
    static constexpr std::uint32_t unproved_bit = 1;
    static constexpr std::uint32_t inherited_bit = 2;
    static constexpr std::uint32_t low_bits = unproved_bit | inherited_bit;

    std::uint32_t bits = 0;

    static constexpr Remark of(bool is_confirmed, float discount, std::uint32_t low = 0) {
        const std::uint32_t rounded = std::bit_cast<std::uint32_t>(discount) + low_bits;
        return {(is_confirmed ? confirmed_bit : 0) | (rounded & ~low_bits) | low};
    }
    // It is no bad print.
    [[nodiscard]] constexpr bool is_confirmed() const { return (bits & confirmed_bit) != 0; }
    // The volatility was read against a price that its underlying has left, or may have been. That
    // nothing replaces it is then no sign that it is true.
    [[nodiscard]] constexpr bool is_unproved() const { return (bits & low_bits) != 0; }
    // This feed has the volatility from the ledger, and knows nothing else of the option.
    [[nodiscard]] constexpr bool is_inherited() const { return (bits & inherited_bit) != 0; }
    // How much less than the model's value the market pays for a unit of an option. Never negative.
    [[nodiscard]] constexpr float discount() const {
        return std::bit_cast<float>(bits & ~(confirmed_bit | low_bits));
    }
};

// An option's has its volatility for a price.
struct Tick {
    InstrumentId underlying{};
    std::uint32_t remark = 0;  // Remark::bits.
    Price price;
};
static_assert(sizeof(Tick) == 16);

// A tick of the first generation, with no remark and a price under 8.7 million: its micros, and
// then its index.
struct ShortTick {
    std::int64_t bits = 0;

    static constexpr ShortTick of(const Tick& tick) {
        return {tick.price.micros << index_bits | index_of(tick.underlying)};
    }
    [[nodiscard]] constexpr Tick whole() const {
        return {instrument_id(bits & ((1 << index_bits) - 1), 0), 0, Price{bits >> index_bits}};
    }
    static constexpr bool holds(const Tick& tick) {
        const Tick back = of(tick).whole();
        return back.underlying == tick.underlying && back.price == tick.price && tick.remark == 0;
    }
};

// Most such ticks are in whole cents, and under $5,243. One of those has its cents, and then its
// index within a page. With no cents, it names the page of the ticks that follow it. A list begins
// on page zero, and a tick that has to turn the page is as long as a ShortTick.
struct CentTick {
    static constexpr int page_bits = 13;
    static constexpr std::uint32_t page_size = 1 << page_bits;
    static constexpr std::int64_t micros_per_cent = 10'000;
    static constexpr std::int64_t cents_max = UINT32_MAX >> page_bits;

    std::uint32_t bits = 0;

    static constexpr CentTick turn_to(std::uint32_t page) { return {page}; }
    static constexpr CentTick of(const Tick& tick) {
        const auto cents = static_cast<std::uint32_t>(tick.price.micros / micros_per_cent);
        return {cents << page_bits | index_of(tick.underlying) % page_size};
    }
    static constexpr bool holds(const Tick& tick) {
        const std::int64_t micros = tick.price.micros;
        return micros > 0 && micros <= cents_max * micros_per_cent &&
               micros % micros_per_cent == 0 && generation_of(tick.underlying) == 0 &&
               tick.remark == 0;
    }
    [[nodiscard]] constexpr bool turns_page() const { return bits < page_size; }
    [[nodiscard]] constexpr ShortTick on(std::uint32_t page) const {
        const std::uint32_t index = (page * page_size + bits % page_size) % (1 << index_bits);
        return {(bits >> page_bits) * micros_per_cent << index_bits | index};
    }
};

struct Proof {
    Instant complete_at;  // What has been sent is all that the feed had published by then,
    Instant alive_at;     // and the feed had all that its source had by then.
};

struct Ping {
    static constexpr MessageType type = 300;
    std::uint64_t follower = 0;  // Random, so that a restarted follower ignores older echoes.
    Instant sent;
    FeedPlace held;
    Duration pace{};              // The least time that it wants between Moves.
    std::uint32_t streams = 0;    // It wants Moves between pings.
    std::uint32_t in_step = 0;    // It has missed none, so those on their way needn't be repeated.
    std::uint64_t is_nearer = 0;  // This feed stands by, and is far nearer than the one that leads.
};

struct Stretch {
    std::uint64_t publisher = 0;  // Random, for each start of it.
    std::uint64_t since = 0;      // A sequence in the same life of the feed. Zero for a snapshot.
    FeedPlace until;
    Proof proof;  // On the publisher's clock.
};

struct Changes {
    std::vector<CentTick> cent_ticks;
    std::vector<ShortTick> short_ticks;
    std::vector<Tick> other_ticks;
    std::vector<Guess> guesses;  // They are for the prices after those ticks.
    std::vector<Digest> digest;  // None if the stretch is empty.
};

struct Moves {
    static constexpr MessageType type = 301;
    Stretch stretch;
    Changes changes;
};

struct Receipt {
    std::uint64_t follower = 0;  // These two are the ping's.
    Instant sent;
    Instant at;  // When it came, on the publisher's clock.
};

struct Echo {
    static constexpr MessageType type = 302;
    Receipt receipt;
    Moves moves;
};

}  // namespace headroom::prices
