// What the ways in need, from a real gateway and the cluster's records.
#pragma once

#include "config/cluster_file.h"
#include "frontend/backend.h"
#include "frontend/clients.h"
#include "lookup/lookup.h"
#include "runtime/clock.h"
#include "runtime/log.h"
#include "standalone/first_holders.h"
#include "standalone/witness.h"

namespace headroom::standalone {

class ClusterBackend final : public frontend::Backend {
public:
    using Listings = frontend::Listings;

    ClusterBackend(const config::ClusterFile& file, std::uint32_t index,
                   std::unique_ptr<lookup::Lookup> lookup, Witness* witness = nullptr)
        : gateway_({.cluster_file = file.path, .index = index, .shadow = file.settings.shadow}),
          lookup_(std::move(lookup)),
          witness_(witness),
          holds_answers_(file.settings.answer_when != AnswerWhen::recorded),
          is_shadow_(file.settings.shadow),
          connections_max_(file.settings.connections_max) {
        gateway_.set_credit_patience(250ms);
        gateway_.look_up_at_once();
        if (lookup_) lookup_->set_exchanges(std::bind_front(&Gateway::exchange_of, &gateway_));
    }

    [[nodiscard]] bool ready() const override {
        return gateway_.ready() || (gateway_.has_leases() && runtime::now() >= prices_due_);
    }
    [[nodiscard]] bool is_revoked() const { return gateway_.is_revoked(); }
    [[nodiscard]] Incarnation incarnation() const override { return gateway_.incarnation(); }
    [[nodiscard]] bool holds_answers() const override { return holds_answers_; }
    [[nodiscard]] bool is_shadow() const override { return is_shadow_; }
    [[nodiscard]] std::size_t connections_max() const override { return connections_max_; }
    std::uint64_t names_version() override { return gateway_.names_version(); }
    std::optional<AccountId> find_account(std::string_view name) override {
        return gateway_.find_account(name);
    }
    [[nodiscard]] std::optional<VenueId> find_venue(std::string_view name) const override {
        return gateway_.find_venue(name);
    }
    std::optional<InstrumentId> find_instrument(std::string_view symbol) override {
        return gateway_.find_instrument(symbol);
    }
    std::string_view name_of(AccountId place) override { return gateway_.name_of(place); }
    std::string_view symbol_of(InstrumentId instrument) override {
        return gateway_.symbol_of(instrument);
    }
    std::string_view desk_of(AccountId account) override { return gateway_.desk_of(account); }
    double multiplier_of(InstrumentId instrument) override {
        return gateway_.multiplier_of(instrument);
    }
    std::optional<std::uint32_t> exchange_of(InstrumentId instrument) override {
        return gateway_.exchange_of(instrument);
    }
    std::string_view kind_of(InstrumentId instrument) override {
        return gateway_.kind_of(instrument);
    }
    std::vector<ListedOption> find_options(InstrumentId underlying, Price strike) override {
        return gateway_.find_options(underlying, strike);
    }
    [[nodiscard]] const Listings& listings() override {
        bind_listings();
        return listings_;
    }
    void spin_agent(int cpu) { gateway_.spin_agent(cpu); }
    void set_listings(Listings listings, const std::filesystem::path& first_holders) {
        listings_ = std::move(listings);
        first_holders_.emplace(first_holders, listings_.first_holders);
        bound_at_.reset();
    }
    // Call it often, so that a listing stays with its instrument when that is renamed.
    void bind_listings() {
        if (listings_.by_symbol.empty() || !gateway_.has_leases() ||
            std::exchange(bound_at_, names_version()) == names_version())
            return;
        const std::size_t unbound = listings_.by_symbol.size();
        const std::vector<std::string> doubtful =
            listings_.bind([this](std::string_view symbol) { return find_instrument(symbol); },
                           [this](InstrumentId id) { return !kind_of(id).empty(); });
        if (!doubtful.empty()) {
            runtime::Log("clients").write(
                Severity::alert,
                fmt::format("{} of the rows of listings.csv, such as that of {}, may be meant for "
                            "an instrument that has been renamed, and confirm nothing; give each "
                            "renamed one a row too, and restart this gateway",
                            doubtful.size(), doubtful.front()));
        }
        if (listings_.by_symbol.size() != unbound) first_holders_->save(listings_.first_holders);
    }
    std::optional<std::chrono::sys_days> business_date() override {
        return gateway_.business_date();
    }
    bool label(const OrderId& id, const Labels& labels) override {
        if (witness_ != nullptr) witness_->on_label(id, labels);
        return gateway_.label(id, labels);
    }
    [[nodiscard]] bool is_killed(std::string_view login) const override {
        return gateway_.is_killed(login);
    }
    [[nodiscard]] bool knows_kills() const override { return gateway_.knows_kills(); }
    [[nodiscard]] Reason stop_of(std::uint64_t trader, AccountId account) const override {
        return gateway_.stop_of(trader, account);
    }
    void review_waiting(std::function<Reason(const Order&)> review) override {
        gateway_.review_waiting(std::move(review));
    }
    void list_logins(const std::vector<frontend::Credentials>& clients) {
        std::vector<std::string> names;
        names.reserve(clients.size());
        for (const frontend::Credentials& each : clients) names.push_back(each.name);
        gateway_.list_logins(std::move(names));
    }
    void label_cancel(const Token& token, const Labels& labels) override {
        std::ignore = gateway_.label_cancel(token, labels);
    }
    void label_cancel_all(AccountId account, InstrumentId instrument,
                          const Labels& labels) override {
        std::ignore = gateway_.label_cancel_all(account, instrument, labels);
    }
    bool can_record() override { return gateway_.can_record(); }
    bool record_denial(const Order& order, Reason reason, const Labels& labels,
                       Duration age) override {
        return gateway_.record_denial(order, reason, labels, age);
    }
    std::optional<Connection> open_connection() override { return gateway_.open_connection(); }
    void close_connection(Connection connection) override { gateway_.close_connection(connection); }
    std::optional<Answer> submit(const Order& order, Duration patience,
                                 const Standing& replaced) override {
        auto answer = gateway_.submit(order, patience, replaced);
        if (answer && witness_ != nullptr) witness_->on_answer(order, *answer);
        return answer;
    }
    bool send_through(const OrderId& last) override { return gateway_.send_through(last); }
    bool send_ahead(const OrderId& id) override { return gateway_.send_ahead(id); }
    [[nodiscard]] std::uint64_t requests_made() const override { return gateway_.requests_made(); }
    [[nodiscard]] std::uint64_t requests_passed() const override {
        return gateway_.requests_passed();
    }
    bool cancel(const Token& token, AccountId account) override {
        return gateway_.cancel(token, account);
    }
    std::optional<std::uint32_t> home_of(AccountId account) override {
        return gateway_.home_of(account);
    }
    std::string limit_named(const Order& order, const Answer& answer) override {
        return gateway_.limit_named(order, answer);
    }
    std::optional<Money> room_left(const Order& order, const Answer& answer) override {
        return gateway_.room_left(order, answer);
    }
    std::optional<Token> cancel_all(AccountId account, InstrumentId instrument) override {
        return gateway_.cancel_all(account, instrument);
    }
    std::size_t poll(Listener& listener) override {
        if (witness_ == nullptr) return gateway_.poll(listener);
        Witnessed both(*witness_, listener);
        return gateway_.poll(both);
    }
    lookup::Reply look_up(const lookup::Question& question) override {
        return lookup_->ask(question);
    }

private:
    // Until then a client is better off at another gateway. After that it must be able to cancel.
    static constexpr Duration first_prices_wait = 1s;

    Gateway gateway_;
    std::unique_ptr<lookup::Lookup> lookup_;
    Witness* witness_;
    const Instant prices_due_ = runtime::now() + first_prices_wait;
    Listings listings_;
    std::optional<FirstHolders> first_holders_;
    std::optional<std::uint64_t> bound_at_;  // A names_version().
    bool holds_answers_;
    bool is_shadow_;
    std::size_t connections_max_;
};

}  // namespace headroom::standalone
