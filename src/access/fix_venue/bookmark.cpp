#include "fix_venue/bookmark.h"

#include "base/wire.h"

namespace headroom::fix_venue {
namespace {

// Earlier forms begin with a sequence number.
constexpr std::int32_t marker = -1;

// The form of release bcb2ba6, which also allowed for what a venue might have sent.
struct Released {
    struct Place {
        std::int32_t next_incoming = 0;
        std::int32_t unused_from = 0;
        std::int64_t logon_s = 0;

        [[nodiscard]] fix_venue::Place widened() const {
            return {next_incoming, unused_from, logon_s};
        }
    };
    struct Notes {
        std::vector<std::int32_t> awaited;
        std::vector<std::int32_t> calls;
        std::vector<std::pair<std::int32_t, std::int32_t>> seen;
        std::int64_t skipped = 0;
        std::array<std::int32_t, 4> unused_counts{};
        std::int64_t heard_ms = 0;
        std::array<std::int64_t, 2> unused_times{};
        std::array<std::uint8_t, 2> unused_before{};
        bool went_back = false;
        std::array<std::uint8_t, 2> unused_after{};
    };

    Place orders;
    Place drop_copy;
    Notes notes;
};

Bookmark from(Released old) {
    Released::Notes& notes = old.notes;
    notes.awaited.insert(notes.awaited.end(), notes.calls.begin(), notes.calls.end());
    const std::int64_t since_ms =
        notes.heard_ms != 0 ? notes.heard_ms : old.drop_copy.logon_s * 1000;
    return {old.orders.widened(),
            old.drop_copy.widened(),
            {{notes.awaited.begin(), notes.awaited.end()},
             {notes.seen.begin(), notes.seen.end()},
             notes.skipped,
             since_ms,
             notes.went_back}};
}

}  // namespace

std::optional<Bookmark> Bookmark::parse(const std::string& text) {
    if (text.empty()) return Bookmark{};
    const Bytes bytes{reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
    if (const auto marked = wire::decode<std::pair<std::int32_t, Bookmark>>(bytes);
        marked && marked->first == marker) {
        return marked->second;
    }
    if (const auto two = wire::decode<std::pair<Released::Place, Released::Place>>(bytes)) {
        return from({two->first, two->second});
    }
    const auto released = wire::decode<Released>(bytes);
    return released ? std::optional(from(*released)) : std::nullopt;
}

std::string Bookmark::text() const {
    Buffer bytes = wire::encode(marker);
    wire::put(bytes, *this);
    return {bytes.begin(), bytes.end()};
}

}  // namespace headroom::fix_venue
