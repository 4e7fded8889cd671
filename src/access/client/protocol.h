// The binary protocol between a client and a standalone gateway. docs/wire-format.md draws it.
//
// A frame is a 16-bit body size, a 16-bit type and the body. Every byte of a message is spelled
// out here, so none is padding of the compiler's, and none needs to hold a valid bool.
#pragma once

#include <array>

#include "base/units.h"
#include "base/wire.h"
#include "headroom/outcome.h"
#include "lookup/news.h"

namespace headroom::client {

inline constexpr std::uint32_t protocol_magic = 0x4d524448;  // "HDRM"
inline constexpr std::uint32_t protocol_version = 1;
// A shadow cluster has a version of its own, so that no client can log in to the wrong kind.
constexpr std::uint32_t version_for(bool is_shadow) {
    return protocol_version + (is_shadow ? 1000 : 0);
}
inline constexpr std::size_t body_bytes_max = 512;
inline constexpr std::size_t name_bytes_max = 256;
inline constexpr Duration heartbeat_every = 200ms;
inline constexpr Duration patience_max = 1s;

using Nonce = std::array<std::uint8_t, 32>;
using Proof = std::array<std::uint8_t, 32>;

// The gateway speaks first.
struct Greeting {
    static constexpr std::uint16_t type = 1;
    std::uint32_t magic = protocol_magic;
    std::uint32_t version = protocol_version;
    Nonce nonce{};
};
struct Login {
    static constexpr std::uint16_t type = 2;
    std::uint32_t version = protocol_version;
    Proof proof{};
    // To carry on with an earlier connection, if this incarnation still has it: its Welcome, and
    // how many reports have been received on it. Otherwise zeros.
    Incarnation incarnation{};
    std::uint32_t connection = 0;
    std::uint64_t reports = 0;
    std::string name;
};
struct Welcome {
    static constexpr std::uint16_t type = 3;
    Incarnation incarnation{};
    std::uint32_t connection = 0;
    std::uint32_t padding = 0;
    std::uint64_t reports = 0;  // How many reports on this connection came before the next one.
};
// The gateway's last frame before it closes the connection.
struct Goodbye {
    static constexpr std::uint16_t type = 4;
    std::string cause;
};
struct Heartbeat {
    static constexpr std::uint16_t type = 5;
    // From a gateway: the connection's incarnation has ended. Its orders are in doubt as after a
    // break, and new ones are refused.
    std::uint8_t given_up = 0;
    std::uint8_t padding[3]{};
};

enum class NameKind : std::uint32_t { account, instrument, venue };
inline constexpr std::uint32_t not_found = UINT32_MAX;
struct Find {
    static constexpr std::uint16_t type = 6;
    std::uint32_t request = 0;
    NameKind kind = NameKind::account;
    std::string name;
};
struct Found {
    static constexpr std::uint16_t type = 7;
    std::uint32_t request = 0;
    std::uint32_t id = not_found;
};

struct Submit {
    static constexpr std::uint16_t type = 10;
    std::uint64_t sequence = 0;
    AccountId account{};
    InstrumentId instrument{};
    Quantity quantity = 0;
    Price price;
    std::uint64_t venue_data = 0;
    std::uint32_t patience_us = 0;
    Side side = Side::buy;
    std::uint8_t closes = 0;
    ShortSale short_sale = ShortSale::none;
    std::uint8_t wants_room = 0;  // The client knows RoomLeft, and with 2, LimitNamed too.
};
struct Amend {
    static constexpr std::uint16_t type = 11;
    Submit order;
    Token replaces;
};
struct Cancel {
    static constexpr std::uint16_t type = 12;
    Token token;
    AccountId account = any_account;  // Read only if the token is another incarnation's.
    std::uint32_t padding = 0;
};
struct Inquiry {
    static constexpr std::uint16_t type = 13;
    Incarnation incarnation{};
    std::uint64_t sequence = 0;
    std::uint32_t connection = 0;
    AccountId account{};

    [[nodiscard]] OrderId id() const { return {{incarnation, connection}, sequence}; }
};

// An order or an amend that isn't plain.
struct Handled {
    static constexpr std::uint16_t type = 14;
    Amend request;  // A new order has a token of zeros.
    Price stop_price = no_stop;
    std::int32_t display_quantity = 0;
    TimeInForce time_in_force = TimeInForce::day;
    std::uint8_t post_only : 1 = 0;
    std::uint8_t legs_before : 3 = 0;
    std::uint8_t legs_after : 3 = 0;
    std::uint8_t unused : 1 = 0;
    std::uint16_t cancel_on_disconnect : 1 = 0;
    std::uint16_t last_day : 15 = 0;
};
// It is answered by a report or a CancelRefused, under token().
struct CancelAll {
    static constexpr std::uint16_t type = 15;
    std::uint64_t request = 0;
    AccountId account{};
    InstrumentId instrument = any_instrument;

    [[nodiscard]] Token token() const { return {.serial = request}; }
};

// For an order of an incarnation that has ended: what is there beyond what the client has heard
// under this token? See lookup::Heard.
struct Follow {
    static constexpr std::uint16_t type = 16;
    Inquiry inquiry;
    Token token;
    Quantity lots_before = 0;
    Quantity lots = 0;
    Quantity open = 0;
    std::uint32_t undoings = 0;
    std::uint32_t amends_from = 0;
};

// Names the person or algorithm behind the next order or amend on this socket.
struct Trader {
    static constexpr std::uint16_t type = 17;
    std::string name;
};

// Likewise for its venue.
struct Routed {
    static constexpr std::uint16_t type = 19;
    VenueId venue = usual_venue;
    std::uint8_t padding[3]{};
};

struct Answered {
    static constexpr std::uint16_t type = 20;
    std::uint64_t sequence = 0;
    Token token;
    Money charge;
    Price worst_price;
    std::uint32_t retry_after_us = 0;
    Reason reason = Reason::gateway_down;
    std::uint8_t repeated = 0;
    std::uint16_t home = 0;  // One more than the account's home gateway. Zero names none.
};
// Every approval on this connection whose serial is at most `serial` is saved.
struct Acknowledged {
    static constexpr std::uint16_t type = 21;
    std::uint64_t serial = 0;
};
struct Reported {
    static constexpr std::uint16_t type = 22;
    Report report;
};
struct CancelRefused {
    static constexpr std::uint16_t type = 23;
    Token token;
    Reason reason = Reason::none;
    std::uint8_t padding[7]{};
};
struct Finding {
    static constexpr std::uint16_t type = 24;
    Inquiry inquiry;
    Answered answer;
    Quantity resting = 0;
    Quantity filled = 0;
    Price average_price;
    Fate fate = Fate::unknown;
    std::uint8_t reclaimed = 0;
    std::uint8_t unsent = 0;  // Fate::unsent is sent as Fate::approved with this set.
    std::uint8_t padding[5]{};
};
// It comes just before the first answer to an order that lacked room.
struct RoomLeft {
    static constexpr std::uint16_t type = 25;
    std::uint64_t sequence = 0;
    Money room;
};
// It follows that, if the room was that of a group, a desk or the firm, or a day's gross value.
struct LimitNamed {
    static constexpr std::uint16_t type = 30;
    std::uint64_t sequence = 0;
    std::string name;
};

// It is sent only once the records have the answer.
struct Followed {
    static constexpr std::uint16_t type = 26;
    Follow follow;
    Quantity resting = 0;
    std::uint8_t approved = 0;
    std::uint8_t more = 0;
    lookup::LateAnswer late_answer = lookup::LateAnswer::none;
    std::uint8_t padding = 0;
    std::vector<Report> trades;
};

static_assert(sizeof(Follow) == 80);
static_assert(sizeof(Greeting) == 40 && sizeof(Welcome) == 24 && sizeof(Submit) == 48);
static_assert(sizeof(Amend) == 72 && sizeof(Inquiry) == 24 && sizeof(Answered) == 56);
static_assert(sizeof(Reported) == 40 && sizeof(CancelRefused) == 32 && sizeof(Finding) == 112);
static_assert(sizeof(Handled) == 88 && sizeof(CancelAll) == 16);

Submit to_wire(const Order& order, Duration patience);
Order from_wire(const Submit& message, Connection connection);
Handled to_wire(const Amend& request, const Handling& handling);
Handling from_wire(const Handled& message);
Answered to_wire(std::uint64_t sequence, const Answer& answer);
Answer from_wire(const Answered& message);
Finding to_wire(const Inquiry& inquiry, const Outcome& outcome);
Outcome from_wire(const Finding& message);
Follow to_wire(const lookup::Heard& heard);
lookup::Heard from_wire(const Follow& message);
Followed to_wire(const Follow& follow, lookup::News news);
lookup::News from_wire(const Followed& message);

// HMAC-SHA-256 of the nonce and the name, keyed with the secret, which so never travels.
Proof prove(const Nonce& nonce, std::string_view name, std::string_view secret);

struct FrameHeader {
    std::uint16_t body_bytes = 0;
    std::uint16_t type = 0;
};

template <class Message>
void put_frame(Buffer& out, const Message& message) {
    const std::size_t start = out.size();
    wire::put(out, FrameHeader{});
    wire::put(out, message);
    const FrameHeader header{static_cast<std::uint16_t>(out.size() - start - sizeof(FrameHeader)),
                             Message::type};
    std::memcpy(&out[start], &header, sizeof header);
}

enum class Parsed : std::uint8_t { handled, incomplete, malformed };

// If a whole frame is at the front of `in`, takes it and passes it to `handler` as whichever of
// Messages it is. An oversized frame is malformed as soon as its header has arrived.
template <class... Messages, class Handler>
Parsed take_frame(Bytes& in, Handler&& handler) {
    Bytes rest = in;
    FrameHeader header;
    if (!wire::take(rest, header)) return Parsed::incomplete;
    if (header.body_bytes > body_bytes_max) return Parsed::malformed;
    if (rest.size() < header.body_bytes) return Parsed::incomplete;
    in = rest.subspan(header.body_bytes);
    const auto deliver = [&](const auto& message) {
        if (message) handler(*message);
        return message.has_value();
    };
    const Bytes body = rest.first(header.body_bytes);
    const bool handled =
        ((header.type == Messages::type && deliver(wire::decode<Messages>(body))) || ...);
    return handled ? Parsed::handled : Parsed::malformed;
}

}  // namespace headroom::client
