// Reports that could not be booked. Each stops the accounts that it may bear on, until an import or
// a later report lets it be booked, or an operator dismisses it.
#pragma once

#include "broker/bookings.h"
#include "broker/control.h"

namespace headroom::broker {

class HeldReports {
public:
    struct Held {
        std::uint64_t number = 0;
        Arrival arrival;
        std::string cause;
        std::vector<AccountId> stopped;
    };
    struct Saved {
        std::uint64_t last_number = 0;
        std::vector<Held> reports;
    };

    HeldReports(Host& host, Bookings& bookings, Stops& stops)
        : host_(host), bookings_(bookings), stops_(stops) {}

    // Books it, or holds it.
    void on_report(Instant now, const Arrival& arrival);
    // Lets go of the gap that it names, if that is still held.
    void on_found(const adapter::Event& event);
    // They are tried again a few at a time, so that no order waits behind thousands.
    void try_again(Instant now);
    void on_tick(Instant now);
    [[nodiscard]] bool has_work() const { return !due_.empty() || untried_ != 0; }

    // See Counter::doubt().
    [[nodiscard]] std::string doubt() const;
    // Gives how many.
    std::size_t dismiss(Instant now, const VenueCommand& command);
    void list(VenueAnswer& answer, std::string_view only_account) const;

    [[nodiscard]] const std::map<std::uint64_t, Held>& all() const { return held_; }
    [[nodiscard]] std::uint64_t last_number() const { return last_number_; }
    Touched& touched() { return touched_; }
    [[nodiscard]] Saved save() const;
    void restore(Saved saved);
    // See v1.h.
    void follow_v1() { follows_v1_ = true; }
    void follow_v4() { follows_v4_ = true; }
    void follow_v5() { follows_v5_ = true; }

private:
    using Place = std::map<std::uint64_t, Held>::iterator;

    [[nodiscard]] bool has_copy(const adapter::Event& event, std::string_view cause = {}) const;
    [[nodiscard]] bool is_followed(const Held& held) const;
    void drop_overruled(const adapter::Event& event, std::uint64_t before);
    void mark_overruled(const adapter::Event& undoing);
    void add(Held held);
    void remove(Place place);
    void dismiss(Instant now, Place place);
    void stop(Held& held, const std::vector<AccountId>& accounts);
    void stop_for_ownerless(Instant now);
    void retry(Instant now, Place place);
    void retry_before(Instant now, const adapter::Event& undoing);
    void retry_all(Instant now);
    void count_as_found(const adapter::Event& fill);
    void wake_related(const adapter::Event& event);

    Host& host_;
    Bookings& bookings_;
    Stops& stops_;
    std::uint64_t last_number_ = 0;
    std::map<std::uint64_t, Held> held_;
    std::set<std::pair<std::uint64_t, std::uint64_t>> by_key_;  // Keys and numbers.
    Touched touched_;
    std::set<std::uint64_t> due_;
    std::map<std::uint64_t, std::optional<Instant>> ownerless_;  // With their first ticks.
    std::size_t untried_ = 0;       // So many are yet to be tried in turn,
    std::uint64_t last_tried_ = 0;  // beginning after this one.
    bool follows_v1_ = false;
    bool follows_v4_ = false;
    bool follows_v5_ = false;
};

}  // namespace headroom::broker
