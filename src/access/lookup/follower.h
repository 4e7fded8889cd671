// Gives a sender the reports of its orders that their gateway did not live to pass on. It has no
// I/O.
//
// It counts what the sender has heard of each order. Once the order's incarnation has ended, or
// its connection has lost reports, it asks the records for the rest, again and again, since an
// order may rest for days. It forgets an order only once the sender has heard all that came before
// its end.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <span>

#include "base/units.h"
#include "lookup/news.h"

namespace headroom::lookup {

class Follower {
public:
    // So many of the orders that ended last are followed for late fills and busts, for a day.
    static constexpr std::size_t ended_max = 16'384;
    static constexpr std::size_t questions_max = 1024;
    static constexpr Duration ask_every = 50ms;

    explicit Follower(std::size_t ended_kept = ended_max) : ended_kept_(ended_kept) {}

    void on_approved(const Order& order, const Answer& answer);
    // The same for one whose reports so far have come by another way. Throws std::runtime_error for
    // an amend of an order that it doesn't have, as that may never have taken effect.
    void resume(const Order& order, const Answer& answer, std::span<const Report> heard);
    // The approval was handed back.
    void on_lost(const Token& token);
    // Reports of the connection's orders up to this one may have been lost, though its gateway
    // lives.
    void on_hole(const OrderId& last);
    // For each report from a gateway, and the connection that brought it, unless that is sure to be
    // the order's own. False if the sender must not get it, as the records tell it.
    [[nodiscard]] bool on_report(const Report& report, std::optional<Connection> from = {});
    // True for a cancel's answer that has overtaken a fill or an amend's answer. The order's end is
    // then told after those.
    [[nodiscard]] bool hold_if_early(const Report& report, std::optional<Connection> from);

    // The order is open, and no gateway has answered from the records about it.
    [[nodiscard]] bool awaits_records(const Token& token) const {
        const auto order = find(token);
        return order != nullptr && !order->has_ended && !order->is_adopted;
    }

    // Call it every `ask_every`, and ask these. An order waits while any of its tokens is
    // `unsettled`.
    std::vector<Heard> questions(Instant now, const std::function<bool(Incarnation)>& has_ended,
                                 std::span<const Token> unsettled = {});
    // The reports to pass on.
    std::vector<Report> on_news(const Heard& heard, const News& news);

private:
    struct Leg {
        OrderId id;
        Token token;
        Quantity quantity = 0;
        Price price;
    };
    // The leg before the one in force, with what was heard under it.
    struct Former {
        Leg leg;
        Quantity lots = 0;
        std::uint32_t undoings = 0;
    };
    struct Followed {
        AccountId account{};
        OrderId first_id;
        boost::container::small_vector<Leg, 1> legs;  // The one in force, and then its amends.
        boost::container::small_vector<std::uint64_t, 1> serials;
        // Of an amend that a venue took after the login's close. The records keep the former token.
        std::optional<Token> told_as;
        // An earlier process heard the amend's answer, which may have been such a one.
        std::unique_ptr<Former> former;
        Quantity lots_before = 0;
        Quantity lots = 0;
        std::uint32_t undoings = 0;
        // What a cancel found open of the leg in force, if its answer is held. That says how many
        // lots are still to be heard of, whether or not its gateway lives.
        std::optional<std::int32_t> cancelled_lots;
        CancelCause cause = CancelCause::unrecorded;
        bool has_ended = false;
        bool is_cancelled = false;  // Since its last amend.
        bool is_adopted = false;    // The records have spoken, and its gateway no longer may.
        bool is_heard_out = false;
        bool may_lack_amends = false;  // Its process may have ended before it could note one.
        std::uint32_t amends_from = 0;
        bool is_scheduled = false;
        std::optional<Instant> followed_until;
        // The present look, which takes the legs in turn.
        std::size_t next_leg = 0;
        Quantity resting = 0;
        int askings_left = 0;
    };
    using Orders = boost::unordered_flat_map<std::uint64_t, std::shared_ptr<Followed>>;
    struct Life {
        Orders orders;  // Under each of their serials.
        bool has_new = false;
        bool has_ended = false;
    };

    [[nodiscard]] std::shared_ptr<Followed> find(const Token& token) const;
    [[nodiscard]] static Heard heard_of(const Followed& order);
    static void count(const std::shared_ptr<Followed>& order, const Report& report);
    static void go_back_to_former_token(Followed& order);
    void note_heard_out(const std::shared_ptr<Followed>& order);
    [[nodiscard]] bool is_cut_off(const Followed& order) const;
    [[nodiscard]] bool is_orphan(const Followed& order) const;
    void forget(const Followed& order);
    void schedule(Instant now, Life& life);
    void put_back(Instant now, const std::shared_ptr<Followed>& order);
    void add_amend(const std::shared_ptr<Followed>& order, const Report& amended);
    void settle_amend(const std::shared_ptr<Followed>& order, const News& news,
                      std::vector<Report>& reports);
    void tell(const std::shared_ptr<Followed>& order, Report report, std::vector<Report>& reports);
    void conclude(const std::shared_ptr<Followed>& order, std::vector<Report>& reports);

    std::size_t ended_kept_;
    std::map<Incarnation, Life> lives_;
    std::map<Connection, std::uint64_t> holes_;  // The last sequence that each has touched.
    std::deque<std::weak_ptr<Followed>> ended_;
    std::multimap<Instant, std::weak_ptr<Followed>> due_;
    std::vector<std::weak_ptr<Followed>> asking_;
};

}  // namespace headroom::lookup
