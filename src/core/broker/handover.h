// What an adapter's predecessor may have sent to the venue ahead of the books.
//
// A gateway repeats each request until it is saved, and an order's name follows from its token. So
// a successor takes a repeated order as sent, and asks the venue. Until the gateway has repeated
// them, the venue's reports of such orders are parked. If the gateway has died too, only those
// reports tell of them, and LostRequests says whether they have all come. spec/adapters.pml has the
// rules.
#pragma once

#include "broker/broker.h"
#include "broker/id_blocks.h"
#include "broker/lost_requests.h"
#include "protocol/requests_end.h"

namespace headroom::broker {

struct RequestName;

class Handover {
public:
    struct Parked {
        std::uint32_t login = 0;
        std::uint64_t serial = 0;
        ReportedStop report;
    };
    struct Saved {
        std::vector<std::string> letters;  // By login.
        std::vector<std::uint32_t> doubted;
        std::vector<Parked> parked;
        std::uint32_t starts = 0;
        bool is_ahead = false;
        IdBlocks::Saved blocks;
        LostRequests::Saved lost;
        std::vector<std::uint32_t> given_up;
        std::uint32_t starts_before_doubts = 0;
    };

    Handover(Host& host, venue::Logins& logins, Outlet& outlet, Duration lease_term)
        : host_(host), logins_(logins), outlet_(outlet), lease_term_(lease_term) {}

    // Of the names of the login's orders. Empty unless they may go ahead.
    const std::string& give_letters(const venue::Login& login);
    [[nodiscard]] std::string letters_of(std::uint32_t login) const {
        return login < letters_.size() ? letters_[login] : "";
    }
    // What follows those letters in the name of an order that is about to be sent, which may then
    // have to wait.
    std::uint64_t give_number(const venue::Login& login, const OrderRequest& order);
    // For one that this adapter won't send. It is the number under which a predecessor may have.
    [[nodiscard]] std::uint64_t number_of(const venue::Login& login,
                                          const OrderRequest& order) const;
    IdBlocks& blocks() { return blocks_; }
    [[nodiscard]] const IdBlocks& blocks() const { return blocks_; }
    LostRequests& lost() { return lost_; }
    // Empty unless a login has had to wait for those.
    [[nodiscard]] std::string complaint() const;
    // Each of these starts may have followed cancels that went ahead.
    [[nodiscard]] std::uint32_t starts() const { return starts_; }
    // A repeated order may have had cancels under every start since this one.
    [[nodiscard]] std::uint32_t starts_before_doubts() const { return starts_before_doubts_; }

    void on_restart(Instant now);
    void set_state(adapter::State state);
    void on_answer(const RequestsEnd& answer);
    void on_tick(Instant now);

    // See Broker::awaits_gateways().
    [[nodiscard]] bool awaits_gateways(Instant now) const;
    [[nodiscard]] bool has_doubts() const { return !doubts_.empty(); }
    // Of the login's next request.
    [[nodiscard]] bool may_have_gone(const venue::Login& login) const;
    // The gateway of the order with this name may only have paused, within its lease.
    [[nodiscard]] bool may_be_repeated(Instant now, std::string_view id) const;
    // The venue may yet tell of orders of this login that the books lack.
    [[nodiscard]] bool awaits_venue(const venue::Login& login) const {
        return doubts_.contains(login.place) && (!has_been_up_ || lost_.any());
    }
    // For a login that is to be closed. If it must wait for lost requests, this gives it up. Its
    // gateway is then no longer heard, so the orders that have turned up can be adopted.
    bool give_up(const venue::Login& login);
    [[nodiscard]] bool has_given_up(Incarnation login) const;
    // For a name that no ticket has: its order is of such a login, and no save has had it.
    bool is_unsaved(const RequestName& name);
    // For a report that names no known order. False if it is of no such login.
    bool park(const adapter::Event& event, Price stop_price);
    [[nodiscard]] const std::vector<Parked>& parked() const { return parked_; }
    // Those whose logins are no longer in doubt, and those that pass the test.
    std::vector<Parked> take_parked(const std::function<bool(const Parked&)>& is_wanted);

    [[nodiscard]] Saved save(bool with_names) const;
    void restore(Saved saved);

private:
    struct Doubt {
        std::uint64_t end = 0;  // No request from here on has gone ahead.
        std::uint64_t query = 0;
        Instant ask_at;
        bool is_last_query = false;  // It was made once the venue had only this adapter.
        std::optional<std::uint64_t> answer;
        std::vector<std::uint64_t> saved_serials;  // Its last ones, ascending, once needed.
    };

    Doubt doubt_of(std::uint32_t login);

    Host& host_;
    venue::Logins& logins_;
    Outlet& outlet_;
    Duration lease_term_;
    std::vector<std::string> letters_;
    IdBlocks blocks_;
    LostRequests lost_;
    std::optional<Instant> complains_at_;
    std::set<std::uint32_t> given_up_;
    std::map<std::uint32_t, Doubt> doubts_;
    std::vector<Parked> parked_;
    std::uint32_t starts_ = 0;
    std::uint32_t starts_before_doubts_ = 0;
    Instant restarted_at_;
    bool is_ahead_ = false;  // Orders may be.
    bool has_been_up_ = false;
};

}  // namespace headroom::broker
