#include "fix_venue/bookmark.h"

#include "base/wire.h"

namespace headroom::fix_venue {
namespace {

// Earlier forms begin with a sequence number.
constexpr std::int32_t marker = -2;

// The form of release 1fbdca7.
struct Unfounded {
    static constexpr std::int32_t marker = -1;
    struct Notes {
        std::vector<fix::Sequence> awaited;
        std::vector<std::pair<fix::Sequence, fix::Sequence>> seen;
        std::int64_t skipped = 0;
        std::int64_t complete_ms = 0;
        bool went_back = false;
    };

    Place orders;
    Place drop_copy;
    Notes gaps;
    std::vector<Gap> unheld;
    Witness last_witness;
};

Bookmark from(const Unfounded& old) {
    const auto& [awaited, seen, skipped, complete_ms, went_back] = old.gaps;
    const fix::Sequence answered = old.drop_copy.logon_s != 0 ? 1 : 0;
    // It kept no record of the gaps that it left to an operator.
    return {old.orders,
            old.drop_copy,
            {awaited, seen, skipped, complete_ms, went_back, answered},
            {old.unheld, old.last_witness, {}, {Gap{.to_ms = complete_ms}}}};
}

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
    return from(Unfounded{old.orders.widened(),
                          old.drop_copy.widened(),
                          {{notes.awaited.begin(), notes.awaited.end()},
                           {notes.seen.begin(), notes.seen.end()},
                           notes.skipped,
                           since_ms,
                           notes.went_back}});
}

}  // namespace

std::optional<Bookmark> Bookmark::parse(const std::string& text) {
    if (text.empty()) return Bookmark{};
    const Bytes bytes{reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
    if (const auto marked = wire::decode<std::pair<std::int32_t, Bookmark>>(bytes);
        marked && marked->first == marker) {
        return marked->second;
    }
    if (const auto marked = wire::decode<std::pair<std::int32_t, Unfounded>>(bytes);
        marked && marked->first == Unfounded::marker) {
        return from(marked->second);
    }
    if (const auto two = wire::decode<std::pair<Released::Place, Released::Place>>(bytes)) {
        return from(Released{two->first, two->second});
    }
    const auto released = wire::decode<Released>(bytes);
    return released ? std::optional(from(*released)) : std::nullopt;
}

// The venue's numbers go back no further than its last reset.
void Bookmark::begin(std::int32_t business_date, std::int64_t wall_s, const Hours& hours,
                     std::int64_t as_of_s) {
    if (gaps.complete_ms != 0) return;
    founding = Founding::at_first_start(business_date, wall_s, hours.zone, as_of_s);
    const std::int64_t from_s =
        std::max(founding.from_s, founding.as_of_s - Founding::as_of_margin_s);
    gaps.complete_ms = from_s * 1000;
    const auto reset_s = hours.last_reset_between(from_s, wall_s);
    if (business_date == 0 || !reset_s || hours.is_quiet(from_s, *reset_s)) return;
    inquiry.unheld.push_back({gaps.complete_ms, *reset_s * 1000, 0,
                              "its numbers were reset after the founding positions' day began"});
}

std::string Bookmark::text() const {
    Buffer bytes = wire::encode(marker);
    wire::put(bytes, *this);
    return {bytes.begin(), bytes.end()};
}

}  // namespace headroom::fix_venue
