// What the venue has been told about each order, and what it has yet to answer.
//
// The first request about an order is named BOOKS-NUMBER, and later ones BOOKS-NUMBER-VERSION.
// BOOKS is drawn when the books begin, so that new books can't take old orders for their own.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "protocol/exchange.h"

namespace headroom::broker {

// An order or an amend.
struct Terms {
    OrderRequest request;
    Handling handling;
    std::uint64_t version = 0;
};

enum class Stage : std::uint8_t {
    sent,
    accepted,
    ended,
    rejected,
    stray,  // Its gateway has been told that it is over, but the venue has it after all.
};

// Another login that waits to hear of its cancel.
struct Asker {
    std::uint64_t login = 0;
    Token token;
};

struct Ticket {
    static constexpr Quantity no_end = -1;

    std::uint64_t number = 0;
    std::uint32_t login = 0;
    Stage stage = Stage::sent;
    bool wants_cancel = false;
    Terms terms;  // In force.
    Terms amend;  // Unanswered, unless its version is zero.
    std::uint64_t last_version = 0;
    Quantity ends_at = no_end;  // The venue has ended it, with more filled than has been reported.
    std::string venue_id;
    std::vector<Asker> askers;

    [[nodiscard]] bool is_open() const { return stage <= Stage::accepted; }
    [[nodiscard]] bool is_amending() const { return amend.version != 0; }
    [[nodiscard]] bool is_in_doubt() const {
        return ends_at == no_end && (stage == Stage::sent || is_amending() || wants_cancel);
    }
};

class Tickets {
public:
    // So many are kept after their end, to give a late fill its token.
    static constexpr std::size_t ended_max = 100'000;

    struct Saved {
        std::string books;
        std::uint64_t last_number = 0;
        std::vector<Ticket> tickets;
        std::vector<std::uint64_t> ended;
        std::vector<std::uint64_t> awaited;
    };
    struct Named {
        Ticket* ticket = nullptr;
        std::uint64_t version = 0;
    };

    Ticket& add(Ticket ticket, std::uint64_t random);
    Ticket& at(std::uint64_t number) { return tickets_.at(number); }
    std::map<std::uint64_t, Ticket>& all() { return tickets_; }
    [[nodiscard]] std::string id_of(const Ticket& ticket, std::uint64_t version) const;
    Named find(std::string_view id);
    void on_ended(const Ticket& ticket);

    // The ticket is due after a second, and then at ever longer intervals, until it is settled.
    void await(Instant now, const Ticket& ticket);
    void settle(const Ticket& ticket);
    // Null if none is due.
    Ticket* take_due(Instant now);
    void make_due(const Ticket& ticket);

    [[nodiscard]] Saved save() const;
    void restore(Instant now, Saved saved);

private:
    struct Wait {
        Instant until;
        Duration length{};
    };
    void set(std::uint64_t number, Wait wait);

    std::string books_;
    std::uint64_t last_number_ = 0;
    std::map<std::uint64_t, Ticket> tickets_;
    std::deque<std::uint64_t> ended_;
    std::map<std::uint64_t, Wait> waits_;
    std::set<std::pair<Instant, std::uint64_t>> due_;
};

}  // namespace headroom::broker
