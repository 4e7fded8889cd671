// What one shard's journal says about one incarnation: whether it has been reclaimed, which of its
// orders only the exchanges knew of, and how its orders traded.
#pragma once

#include <map>
#include <set>
#include "lookup/trail.h"

#include "lookup/question.h"
#include "records/listed_approval.h"

namespace headroom::lookup {

using records::approval_of;
OrderId order_id_of(const records::Record& record);

class Aftermath {
public:
    Aftermath(Incarnation incarnation, std::uint32_t exchanges)
        : incarnation_(incarnation), exchanges_(exchanges), custody_(incarnation) {}

    // Takes the journal's entries in order.
    Result<> apply(Bytes entry);

    // Entries are missing here. That matters unless the incarnation joined after them.
    void note_loss() { whole_ = sealed_ = false; }

    [[nodiscard]] const Custody& custody() const { return custody_; }
    [[nodiscard]] bool has_every_trade() const { return whole_; }
    // Nothing is missing after the seal, which is where the exchanges' lists are.
    [[nodiscard]] bool sealed() const { return sealed_; }
    // As reclaimed(), for the orders in one instrument. They need only the exchanges that it may
    // use, once one of them has shown which those are.
    [[nodiscard]] bool reclaimed(InstrumentId instrument) const {
        const auto exchange = exchanges_by_instrument_.find(instrument);
        return reclaimed() ||
               (exchange != exchanges_by_instrument_.end() && has_closed(exchange->second));
    }
    // With any other venues, if it is one.
    [[nodiscard]] bool has_closed(std::uint32_t exchange) const {
        return sealed_ && (exchanges_for(exchange, venues_) & ~closed_) == 0;
    }
    // Its journal is sealed and every exchange has closed its login and listed its orders.
    [[nodiscard]] bool reclaimed() const {
        return sealed_ && std::cmp_greater_equal(std::countr_one(closed_), exchanges_);
    }
    // Later incarnations of the same gateway, oldest first. They may have salvaged its ring.
    [[nodiscard]] const std::vector<Incarnation>& successors() const { return successors_; }
    // An order that reached an exchange although its approval was not saved.
    [[nodiscard]] const DropEvent* unsaved(const OrderId& id) const;
    // The same, if only its venue remembered it. Nothing then has more of its id than a tag,
    [[nodiscard]] const DropEvent* nameless(const Token& token) const;
    // and these, which an earlier release sent, have not even that.
    [[nodiscard]] std::vector<std::uint64_t> nameless_serials() const;
    // Those of them that amend this serial.
    [[nodiscard]] std::vector<records::Record> unsaved_amends_of(std::uint64_t serial) const;
    // Something has filled under the serial, or rested when its login was closed.
    [[nodiscard]] bool has_traded(std::uint64_t serial) const { return trading_.contains(serial); }
    // The same, and its exchange has listed its orders. `account` may be any_account.
    [[nodiscard]] bool has_reclaimed(std::uint64_t serial, AccountId account) const;
    // If anything has filled or rested under the token.
    [[nodiscard]] std::optional<AccountId> account_of(const Token& token) const;
    // Nothing under the serial is another account's.
    [[nodiscard]] bool may_be_of(std::uint64_t serial, AccountId account) const;
    // Sets what rests and what has filled under the token of the outcome's answer.
    void add_trading(Outcome& outcome) const;
    void list_trades(const Question& question, Reply& reply) const;
    [[nodiscard]] bool is_released(std::uint64_t serial) const;
    // The serials that have had a trade or an end since the seal, and since the last call.
    std::vector<std::uint64_t> take_changed() { return std::exchange(changed_, {}); }

private:
    struct Trading {
        AccountId place{};
        InstrumentId instrument{};
        Quantity resting = 0;
        Quantity filled = 0;
        double value = 0;  // The sum of quantity x price.
        std::vector<Report> trades;
        std::optional<Quantity> filled_before;  // The least that any of its fills has said.
        std::optional<std::uint32_t> rests_at;
        bool is_correcting = false;
        bool is_released = false;
        CancelCause cause = CancelCause::unrecorded;
    };

    Trading& trading_of(const DropEvent& event);
    void on_joined(Incarnation incarnation);
    void on_retired(std::uint32_t exchange);
    void on_event(std::uint32_t exchange, const DropEvent& event);
    void on_fill(const DropEvent& fill);
    void on_undoing(const DropEvent& event);

    Incarnation incarnation_;
    std::uint32_t exchanges_;
    Custody custody_;
    bool joined_ = false;
    bool whole_ = true;
    bool sealed_ = false;
    std::uint32_t closed_ = 0;  // These two have one bit for each exchange.
    std::uint32_t venues_ = 0;
    std::map<InstrumentId, std::uint32_t> exchanges_by_instrument_;
    std::vector<Incarnation> successors_;
    std::vector<std::uint64_t> changed_;
    std::map<OrderId, DropEvent> unsaved_;
    std::multimap<std::uint64_t, OrderId> unsaved_amends_;  // By the serial that they replace.
    std::set<std::pair<std::uint32_t, std::uint64_t>> fills_seen_;  // By exchange and id.
    std::map<std::uint64_t, LateAnswer> late_answers_;              // By serial.
    std::map<std::uint64_t, Trading> trading_;                      // By serial.
};

}  // namespace headroom::lookup
