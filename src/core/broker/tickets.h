// What the venue has been told about each order, and what it has yet to answer.
//
// The first request about an order is named BOOKS-NUMBER, and later ones BOOKS-NUMBER-VERSION.
// BOOKS is drawn anew at each start, as books that are new or from a backup repeat their numbers.
// Its last two letters follow from the first four, which tells it from a name such as MANUAL-17.
// If orders go ahead of their save, each login has its own BOOKS, and NUMBER is the token's serial.
#pragma once

#include <boost/container/deque.hpp>
#include <deque>
#include <map>
#include <set>

#include "base/serial_map.h"
#include "broker/order_ids.h"
#include "broker/waits.h"
#include "protocol/exchange.h"

namespace headroom::broker {

// So that a venue that comes back isn't met with every question at once.
inline constexpr int questions_per_tick_max = 16;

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

// Of an order that rested through a load, the venue may still owe a fill that the statement has. A
// later count that agrees with the books shows that it doesn't.
enum class Proof : std::uint8_t { given, unasked, asked };

// Another login that waits to hear of its cancel.
struct Asker {
    std::uint64_t login = 0;
    Token token;
};

struct Ticket {
    std::uint64_t number = 0;
    std::uint32_t login = 0;
    Stage stage = Stage::sent;
    bool wants_cancel = false;
    Terms terms;  // In force.
    Terms amend;  // Unanswered, unless its version is zero.
    std::uint64_t last_version = 0;
    std::string venue_id;
    std::vector<Asker> askers;
    std::string books;
    std::string labels;         // Packed. Those in force.
    Quantity filled = 0;        // All the fills that its gateway has been told of.
    Quantity undone = 0;        // What busts and corrections have taken off those.
    Quantity reported = 0;      // What the venue says has filled.
    bool has_ended = false;     // At the venue. It stays open here for as long as it lacks fills.
    bool is_overdue = false;    // It has lacked fills for a second.
    bool is_uncharged = false;  // The venue has more of it open than is charged.
    bool was_unknown = false;   // To a cancel.
    bool stops = false;         // It is among the causes of its account's stop.

    std::uint32_t last_contract = 0;  // hash_contract() at its end.

    Proof proof = Proof::given;
    bool amend_outlives_login = false;  // See DropKind::amend_pending.
    bool owes_its_end = false;          // An amend has given it more lots after its last fill.
    // The undone lots that the OrderQty of each left out.
    Quantity left_out_of_terms = 0;
    Quantity left_out_of_amend = 0;
    std::uint64_t first_serial = 0;  // If its name has that in place of its number.
    std::uint32_t starts = 0;        // Handover::starts() when it was last given a version.
    std::string amend_labels;   // All that the unanswered amend would put in force, if it has any.
    std::string cancel_labels;  // Only its own.
    std::uint32_t ended_s = 0;  // Since 1970, if it ended by the venue's own report.
    // Its gateway's caller sends it. See protocol/own_connection.h.
    bool is_own = false;
    Quantity told = 0;                // The fills that this caller has reported,
    std::vector<Quantity> unmatched;  // and each one that may still lack its trade.
    // As the venue last stated its terms in force. It may have changed them by itself.
    Quantity stated_total = 0;
    Price stated_price;
    std::vector<std::string> own_names;  // The latest that its caller has given it.
    bool has_namesake = false;           // The drop copy has shown two new orders that could be it.
    // With undone lots, at an end that doesn't count yet: the drop copy has shown it and its caller
    // has not, or it may be only that of the terms which the unanswered amend replaces.
    Quantity count_at_shown_end = -1;
    bool is_adopted = false;  // Only its venue remembered it, so its charge is not known.
    // The numbers of its spread's tickets, once that is whole. The venue has it by the last's name.
    std::vector<std::uint64_t> legs;

    [[nodiscard]] bool is_open() const { return stage <= Stage::accepted; }
    [[nodiscard]] bool is_amending() const { return amend.version != 0; }
    [[nodiscard]] Quantity booked() const { return filled - undone; }
    [[nodiscard]] bool lacks_fills() const { return reported > booked(); }
    // Whether the venue counts so many lots beyond those booked, by `count` or an earlier word.
    [[nodiscard]] bool has_room_for(Quantity lots, Quantity count) const {
        return booked() + lots <= std::max(count, reported);
    }
    [[nodiscard]] bool is_in_doubt() const {
        return !has_ended && (stage == Stage::sent || is_amending() || wants_cancel);
    }
};

// The parts of a request's name.
struct RequestName {
    std::string_view books;
    std::uint64_t number = 0;
    std::uint64_t version = 0;

    // Empty if no adapter would give it.
    static std::optional<RequestName> parse(std::string_view id);
    static std::string draw_books(std::uint64_t random);
    // Whether its BOOKS is one that draw_books() gives. Those of version 1 are not.
    static bool is_signed(std::string_view id);
    [[nodiscard]] std::string text() const;
};

class Tickets {
public:
    // So many are kept after their end, to give a late fill its token. So many more that have
    // fills are kept beyond that, for their busts.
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

    // It is given this start's BOOKS, unless it has others.
    Ticket& add(Ticket ticket, std::uint64_t random, bool is_v1);
    // Whether an adapter gave this name, though perhaps after these books were backed up.
    [[nodiscard]] bool is_an_adapters(std::string_view id) const;
    void rename_books() { books_.clear(); }
    [[nodiscard]] std::uint64_t last_number() const { return last_number_; }
    // A ticket that is given out to be changed counts as changed. It never moves.
    Ticket* find(std::uint64_t number) { return touch(by_number_.find(number)); }
    [[nodiscard]] const Ticket* find(std::uint64_t number) const;
    Ticket& at(std::uint64_t number);
    // By ascending number.
    [[nodiscard]] std::vector<std::reference_wrapper<const Ticket>> all() const;
    static std::string id_of(const Ticket& ticket, std::uint64_t version);
    Ticket* find(std::string_view books, std::uint64_t first_serial);
    // The version may be one that only the books which a backup has replaced gave out.
    Named find(std::string_view id);
    // The first is for the name by which requests go. Both are false if it had the name already.
    bool set_venue_id(Ticket& ticket, const std::string& venue_id);
    bool add_venue_id(const Ticket& ticket, const std::string& venue_id);
    // For an order that has ended, unless another has the name.
    void add_late_venue_id(Instant now, const Ticket& ticket, const std::string& venue_id);
    Ticket* find_by_venue_id(const std::string& venue_id) { return find(ids_.find(venue_id)); }
    OrderIds& venue_ids() { return ids_; }
    [[nodiscard]] const OrderIds& venue_ids() const { return ids_; }
    // Only the latest names of open orders stay.
    void on_new_day();
    void on_ended(Instant now, const Ticket& ticket);
    void forget_ended(const std::set<AccountId>& accounts);

    // The ticket is due after a second, and then at ever longer intervals, until it is settled.
    void await(Instant now, const Ticket& ticket);
    void settle(const Ticket& ticket);
    // Null if none is due.
    Ticket* take_due(Instant now);
    void make_due(const Ticket& ticket);
    [[nodiscard]] bool is_awaited(const Ticket& ticket) const {
        return wait_of(ticket) != Duration{};
    }

    // Until it is next due. It doubles each time, and is zero if the ticket is settled.
    [[nodiscard]] Duration wait_of(const Ticket& ticket) const {
        return waits_.length_of(ticket.number);
    }

    template <class Test>
    [[nodiscard]] std::size_t count_awaited(Test&& test) const {
        return std::ranges::count_if(waits_.all(),
                                     [&](std::uint64_t number) { return test(*find(number)); });
    }

    // Their numbers.
    template <class Test>
    [[nodiscard]] std::vector<std::uint64_t> awaited_if(Test&& test) const {
        std::vector<std::uint64_t> numbers;
        std::ranges::copy_if(waits_.all(), std::back_inserter(numbers),
                             [&](std::uint64_t number) { return test(*find(number)); });
        return numbers;
    }

    Touched& touched() { return touched_; }
    [[nodiscard]] const std::deque<std::uint64_t>& ended() const { return ended_; }
    // It grows by one with each.
    [[nodiscard]] std::uint64_t ended_end() const { return ended_end_; }
    [[nodiscard]] Saved save(bool with_tickets) const;
    void restore(Instant now, Saved saved, std::uint32_t version);

private:
    struct Serials {
        SerialMap places{4};
        std::size_t count = 0;
    };

    Ticket& put(Ticket ticket);
    Ticket* touch(SerialMap::Place place);
    void erase(std::uint64_t number);

    std::string books_;
    std::uint64_t last_number_ = 0;
    std::string oldest_books_;  // When they were restored.
    boost::container::deque<Ticket, void,
                            boost::container::deque_options_t<boost::container::block_size<128>>>
        places_;
    std::vector<SerialMap::Place> free_places_;
    SerialMap by_number_;
    boost::unordered_flat_map<std::uint64_t, std::unique_ptr<Serials>> by_name_;  // By BOOKS.
    Touched touched_;
    OrderIds ids_{by_number_, touched_};
    std::deque<std::uint64_t> ended_;
    std::uint64_t ended_end_ = 0;
    std::deque<std::uint64_t> filled_;  // They have left `ended_`.
    bool follows_v2_ = false;
    bool follows_v5_ = false;  // An order then had only its latest name, and only until its end.
    Waits waits_;
};

}  // namespace headroom::broker
