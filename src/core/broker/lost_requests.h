// Counts the requests that an adapter's predecessor sent ahead of the books, and that the venue has
// yet to speak of. While there is one, a dead gateway may have an order that nobody knows.
//
// Silence proves nothing, as a venue may acknowledge seconds late and leave such an order out of
// its list. But it numbers what it receives. Each save has the number of the next message, and the
// venue tells a successor which one it wants next. The difference is how many it has had since.
//
// Every doubt must leave the count too high, which only needs an operator. So a name is counted
// once, and only if it can't have been sent before that save, or by a successor.
#pragma once

#include <set>

#include "broker/broker.h"

namespace headroom::broker {

class LostRequests {
public:
    // What an operator calls them.
    static constexpr std::string_view name = "lost-requests";
    // A ticket skips so many for each start, as a predecessor may have given them to cancels.
    static constexpr std::uint64_t versions_skipped = 10;

    struct Saved {
        Sending sending;
        bool awaits_number = false;
        std::int64_t count = 0;
        std::vector<std::uint64_t> counted;
    };

    void on_restart(bool was_ahead);
    void on_first_wanted(std::uint64_t number);
    [[nodiscard]] bool any() const { return awaits_number_ || count_ > 0; }
    // For an operator.
    [[nodiscard]] std::string text() const;
    void clear() { *this = {}; }

    // The books have it, but a predecessor may have sent it after their last save.
    void expect(std::string_view id);
    // The same for the versions of a ticket above `last`, up to `skipped_to`.
    void expect_versions(std::uint64_t ticket, std::uint64_t last, std::uint64_t skipped_to);
    [[nodiscard]] bool expects(std::string_view id) const;
    [[nodiscard]] bool expects_version(std::uint64_t ticket, std::uint64_t version) const;
    // The venue has had it since that save.
    void count(std::string_view id);
    // This adapter is sending it.
    void leave_out(std::string_view id);

    [[nodiscard]] Saved save(Sending sending) const;
    void restore(const Saved& saved);

private:
    std::uint64_t first_unsaved_ = 0;  // A message's number. Earlier releases didn't save it.
    bool awaits_number_ = false;
    std::int64_t count_ = 0;  // Less those that were spoken of before the number came.
    std::set<std::uint64_t> expected_;
    std::set<std::uint64_t> counted_;
};

}  // namespace headroom::broker
