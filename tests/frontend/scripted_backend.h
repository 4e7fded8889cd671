// A cluster that does only what a test tells it to.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/units.h"
#include "frontend/backend.h"
#include "frontend/clients.h"
#include "protocol/spread.h"
#include "protocol/traders.h"

namespace headroom::frontend {

inline const std::vector<Credentials> test_clients = {
    {.name = "firm", .secret = "the-firm's-own-secret", .accounts = {"*"}},
    {.name = "narrow", .secret = "a-narrow-client's-secret", .accounts = {"A0"}, .desks = {"D2"}}};

// Accounts A0 to A3 are on desks D0 to D3, and the one symbol is XYZ. It blocks orders for more
// than 1,000 lots, and holds those with patience until answer_waiting().
class ScriptedBackend final : public Backend {
public:
    struct Denial {
        Order order;
        Reason reason = Reason::none;
        Labels labels;
    };

    explicit ScriptedBackend(std::uint64_t incarnation, std::size_t connections_max = 8)
        : life(Incarnation{incarnation}), connections_max_(connections_max) {}

    [[nodiscard]] bool ready() const override { return is_ready; }
    [[nodiscard]] Incarnation incarnation() const override { return life; }
    [[nodiscard]] bool holds_answers() const override { return is_strict; }
    [[nodiscard]] bool knows_kills() const override { return has_heard_rules; }
    [[nodiscard]] bool is_killed(std::string_view login) const override {
        return login == killed_login;
    }
    [[nodiscard]] Reason stop_of(std::uint64_t trader, AccountId /*account*/) const override {
        return TraderKey{trader} == trader_key(killed_trader) ? Reason::kill_switch : Reason::none;
    }
    void review_waiting(std::function<Reason(const Order&)> review) override {
        review_ = std::move(review);
    }
    std::uint64_t names_version() override { return generation + renames_; }
    void rename(std::uint32_t account, const std::string& name) {
        names_.at(account) = name;
        ++renames_;
    }
    std::optional<AccountId> find_account(std::string_view name) override {
        for (std::uint32_t id = 0; id < desks_.size(); ++id) {
            if (name == names_[id]) return full_id(AccountId{id}, generation);
        }
        return std::nullopt;
    }
    std::optional<InstrumentId> find_instrument(std::string_view symbol) override {
        for (std::uint32_t id = 0; id < instruments.size(); ++id) {
            if (symbol == instruments[id].first) return InstrumentId{id};
        }
        return std::nullopt;
    }
    std::string_view name_of(AccountId place) override { return names_.at(raw(place)); }
    std::string_view symbol_of(InstrumentId instrument) override {
        if (raw(instrument) >= instruments.size()) return {};
        return instruments[raw(instrument)].first;
    }
    std::string_view desk_of(AccountId account) override {
        return raw(account) < desks_.size() ? desks_[raw(account)] : "";
    }
    std::string_view kind_of(InstrumentId instrument) override {
        return raw(instrument) < instruments.size() ? instruments[raw(instrument)].second : "";
    }
    double multiplier_of(InstrumentId instrument) override {
        return kind_of(instrument) == "stock" ? 1 : kind_of(instrument) == "future" ? 1000 : 100;
    }
    std::optional<std::uint32_t> exchange_of(InstrumentId instrument) override {
        return symbol_of(instrument).starts_with("FAR") ? 1 : 0;
    }
    std::vector<ListedOption> find_options(InstrumentId underlying, Price strike) override {
        return options[{underlying, strike}];
    }
    [[nodiscard]] const Listings& listings() override { return listed; }
    std::optional<std::chrono::sys_days> business_date() override { return today; }
    bool label(const OrderId& id, const Labels& given) override {
        (id.sequence == 0 ? client_labels : labels).push_back(given);
        return has_room;
    }
    bool can_record() override { return has_room; }
    bool record_denial(const Order& order, Reason reason, const Labels& given,
                       Duration /*age*/) override {
        if (has_room) denials.push_back({order, reason, given});
        return has_room;
    }
    void label_cancel(const Token& /*token*/, const Labels& given) override {
        cancel_labels.push_back(given);
    }
    void label_cancel_all(AccountId /*account*/, InstrumentId /*instrument*/,
                          const Labels& given) override {
        cancel_labels.push_back(given);
    }
    [[nodiscard]] std::size_t connections_max() const override { return connections_max_; }
    std::optional<Connection> open_connection() override {
        return *open.insert({life, ++opened_}).first;
    }
    void close_connection(Connection connection) override { open.erase(connection); }
    std::optional<Answer> submit(const Order& order, Duration patience,
                                 const Standing& replaced) override {
        last_replaced = replaced;
        checked.push_back(order);
        if (gathers_legs && order.handling.is_leg()) return take_leg(order), std::nullopt;
        if (patience == Duration{}) return decide(order);
        waiting_.push_back(order);
        return std::nullopt;
    }
    bool send_through(const OrderId& last) override {
        sent_through[last.connection] = last.sequence;
        ++releases_;
        return true;
    }
    bool send_ahead(const OrderId& id) override { return let_ahead.insert(id).second; }
    [[nodiscard]] bool has_left(const OrderId& id) const {
        const auto line = sent_through.find(id.connection);
        return let_ahead.contains(id) ||
               (line != sent_through.end() && id.sequence <= line->second);
    }
    [[nodiscard]] std::uint64_t requests_made() const override { return releases_; }
    [[nodiscard]] std::uint64_t requests_passed() const override {
        return passed.value_or(releases_);
    }
    bool cancel(const Token& token, AccountId account) override {
        if (!takes_cancels) return false;
        cancelled_for.push_back(account);
        cancelled.push_back(token);
        return true;
    }
    std::optional<std::uint32_t> home_of(AccountId /*account*/) override { return std::nullopt; }
    std::optional<Money> room_left(const Order& /*order*/, const Answer& answer) override {
        return answer.reason == Reason::no_headroom ? std::optional(Money{2'500'000})
                                                    : std::nullopt;
    }
    std::optional<Token> cancel_all(AccountId account, InstrumentId instrument) override {
        mass_cancels.emplace_back(account, instrument);
        return Token{life, ++serial_};
    }
    std::size_t poll(Listener& listener) override {
        const auto events = std::exchange(events_, {});
        for (const auto& event : events) event(listener);
        return events.size();
    }
    lookup::Reply look_up(const lookup::Question& question) override {
        if (question.changes_from) {
            const auto first = changed.begin() + std::ptrdiff_t(*question.changes_from);
            return {.changed = {first, changed.end()}, .changes_end = changed.size()};
        }
        looked_up.insert(question.id);
        const auto recorded = records.find(question.id);
        lookup::Reply reply{recorded != records.end() ? recorded->second : unrecorded};
        if (const auto asked = terms.find(question.id); asked != terms.end())
            reply.terms = asked->second;
        if (!question.sender.empty() && question.sender != sender &&
            reply.outcome.fate != Fate::absent)
            return {};
        if (question.with_amends) reply.amends = amends[question.id];
        if (!question.with_trades) return reply;
        if (question.vouched && !std::exchange(reply.outcome.reclaimed, true))
            reply.outcome.resting = question.rested.value_or(0);
        reply.trades = trades[question.id];
        if (reply.trades.empty() && reply.outcome.filled != 0) {
            reply.trades = {{question.token, reply.outcome.average_price,
                             static_cast<std::int32_t>(reply.outcome.filled)}};
        }
        std::ranges::copy_if(question.earlier, std::back_inserter(reply.traded_earlier.emplace()),
                             [&](std::uint64_t serial) { return !untraded.contains(serial); });
        reply.filled_before = filled_before;
        reply.cause = cause;
        reply.late_answer = late_answers[question.id];
        return reply;
    }

    [[nodiscard]] Token token(std::uint64_t serial) const { return {life, serial, Money{7}}; }
    void acknowledge() {
        events_.emplace_back([serial = serial_](Listener& to) { to.on_acknowledged(serial); });
    }
    void report(std::uint64_t serial, ReportKind kind, std::int32_t quantity = 0) {
        report({token(serial), Price{100'000'000}, quantity, kind});
    }
    void report(const Report& report) {
        events_.emplace_back([report](Listener& to) { to.on_report(report); });
    }
    void answer_waiting() {
        for (const Order& order : std::exchange(waiting_, {})) {
            events_.emplace_back([this, order](Listener& to) {
                const Reason reason = review_(order);
                to.on_answer(order, reason == Reason::none ? decide(order)
                                                           : Answer{verdict_of(reason), reason});
            });
        }
    }
    void restart(std::uint64_t incarnation) {
        life = Incarnation{incarnation};
        events_.emplace_back([this](Listener& to) { to.on_restart(life); });
    }

    Incarnation life;
    bool is_ready = true;
    bool has_heard_rules = true;
    std::string killed_login;
    std::string killed_trader;
    bool is_strict = false;
    bool has_room = true;
    bool takes_cancels = true;
    bool gathers_legs = false;         // They must then come as whole spreads.
    Price worst_price = market_price;  // Of each approval.
    Listings listed;
    std::uint8_t generation = 0;  // Of every account.
    std::optional<std::chrono::sys_days> today;
    std::vector<Labels> client_labels;
    std::vector<Labels> labels;
    std::vector<Labels> cancel_labels;
    std::vector<Denial> denials;
    std::vector<std::pair<std::string, std::string_view>> instruments{{"XYZ", "stock"}};
    std::map<std::pair<InstrumentId, Price>, std::vector<ListedOption>> options;
    std::vector<std::pair<AccountId, InstrumentId>> mass_cancels;
    std::set<Connection> open;
    std::vector<Order> checked;
    std::map<Connection, std::uint64_t> sent_through;
    std::set<OrderId> let_ahead;
    std::optional<std::uint64_t> passed;  // If not all.
    Standing last_replaced;
    std::vector<Token> cancelled;
    std::vector<AccountId> cancelled_for;
    std::map<OrderId, Outcome> records;
    Outcome unrecorded;  // Of any other id.
    std::set<OrderId> looked_up;
    std::map<OrderId, lookup::Terms> terms;
    std::map<OrderId, std::vector<lookup::Amendment>> amends;
    std::map<OrderId, std::vector<Report>> trades;  // If none, its record's total is one fill.
    std::string sender;                             // Of every recorded order.
    CancelCause cause = CancelCause::unrecorded;
    std::set<std::uint64_t> untraded;    // Serials.
    std::vector<std::uint64_t> changed;  // Serials too.
    std::optional<Quantity> filled_before;
    std::map<OrderId, lookup::LateAnswer> late_answers;

private:
    // The last leg decides for all.
    void take_leg(const Order& last) {
        if (last.handling.legs_after != 0) return;
        for (const Order& leg : std::span(checked).last(leg_count(last.handling))) {
            serial_ += serials_per_leg - 1;
            events_.emplace_back(
                [leg, answer = decide(last)](Listener& to) { to.on_answer(leg, answer); });
        }
    }
    Answer decide(const Order& order) {
        if (order.quantity > 1000)
            return {.verdict = Verdict::block, .reason = Reason::no_headroom};
        return {.verdict = Verdict::approve,
                .reason = Reason::none,
                .token = token(++serial_),
                .worst_price = worst_price};
    }

    std::array<std::string_view, 4> desks_{"D0", "D1", "D2", "D3"};
    std::array<std::string, 4> names_{"A0", "A1", "A2", "A3"};
    std::uint64_t renames_ = 0;
    std::uint64_t releases_ = 0;
    std::function<Reason(const Order&)> review_;
    std::size_t connections_max_;
    std::uint32_t opened_ = 0;
    std::uint64_t serial_ = 0;
    std::vector<Order> waiting_;
    std::vector<std::function<void(Listener&)>> events_;
};

}  // namespace headroom::frontend
