// What the ways in need from the cluster: a headroom::Gateway, and the records of earlier ones.
// No call may block. Tests put a script behind it.
#pragma once

#include "frontend/listings.h"
#include "headroom/gateway.h"
#include "lookup/question.h"

namespace headroom::frontend {

class Backend {
public:
    virtual ~Backend() = default;
    // It has a lease from every shard. It may lack prices.
    [[nodiscard]] virtual bool ready() const = 0;
    [[nodiscard]] virtual Incarnation incarnation() const = 0;
    // Whether one of the stricter answer settings is in force.
    [[nodiscard]] virtual bool holds_answers() const = 0;
    [[nodiscard]] virtual bool is_shadow() const { return false; }
    virtual std::uint64_t names_version() = 0;
    virtual std::optional<AccountId> find_account(std::string_view name) = 0;
    virtual std::optional<InstrumentId> find_instrument(std::string_view symbol) = 0;
    [[nodiscard]] virtual std::optional<VenueId> find_venue(std::string_view /*name*/) const {
        return {};
    }
    virtual std::string_view name_of(AccountId place) = 0;
    virtual std::string_view symbol_of(InstrumentId instrument) = 0;
    virtual std::string_view desk_of(AccountId account) = 0;  // Empty if there is no such account.
    virtual std::optional<std::uint32_t> home_of(AccountId account) = 0;
    virtual std::string_view kind_of(InstrumentId instrument) = 0;
    virtual double multiplier_of(InstrumentId instrument) = 0;
    virtual std::optional<std::uint32_t> exchange_of(InstrumentId instrument) = 0;
    virtual std::vector<ListedOption> find_options(InstrumentId underlying, Price strike) = 0;
    [[nodiscard]] virtual const Listings& listings() = 0;
    virtual std::optional<std::chrono::sys_days> business_date() = 0;
    [[nodiscard]] virtual std::size_t connections_max() const = 0;
    virtual std::optional<Connection> open_connection() = 0;
    virtual void close_connection(Connection connection) = 0;
    virtual bool label(const OrderId& id, const Labels& labels) = 0;
    [[nodiscard]] virtual bool is_killed(std::string_view /*login*/) const { return false; }
    [[nodiscard]] virtual bool knows_kills() const = 0;
    [[nodiscard]] virtual Reason stop_of(std::uint64_t trader, AccountId account) const = 0;
    virtual void review_waiting(std::function<Reason(const Order&)> review) = 0;
    // A cancel never waits for its labels: if the gateway's queue is nearly full, they are lost.
    virtual void label_cancel(const Token& token, const Labels& labels) = 0;
    virtual void label_cancel_all(AccountId account, InstrumentId instrument,
                                  const Labels& labels) = 0;
    virtual bool can_record() = 0;
    virtual bool record_denial(const Order& order, Reason reason, const Labels& labels,
                               Duration age) = 0;
    virtual std::optional<Answer> submit(const Order& order, Duration patience,
                                         const Standing& replaced) = 0;
    virtual std::optional<Money> room_left(const Order& order, const Answer& answer) = 0;
    virtual std::string limit_named(const Order& /*order*/, const Answer& /*answer*/) { return {}; }
    virtual bool send_through(const OrderId& last) = 0;
    virtual bool send_ahead(const OrderId& id) = 0;
    [[nodiscard]] virtual std::uint64_t requests_made() const = 0;
    [[nodiscard]] virtual std::uint64_t requests_passed() const = 0;
    virtual bool cancel(const Token& token, AccountId account) = 0;
    virtual std::optional<Token> cancel_all(AccountId account, InstrumentId instrument) = 0;
    virtual std::size_t poll(Listener& listener) = 0;
    // What is known so far. The first call starts the search, so ask again.
    virtual lookup::Reply look_up(const lookup::Question& question) = 0;
};

}  // namespace headroom::frontend
