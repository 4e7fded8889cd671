// Cancels of orders that another incarnation sent. A token doesn't say where its order rests, so
// every exchange is asked, and their answers are reduced to one for the caller.
//
// Such a cancel can overtake its order. So one that finds nothing is repeated until any order that
// was approved before it has either arrived or expired.
#pragma once

#include <boost/container/small_vector.hpp>
#include <map>
#include <optional>
#include <vector>

#include "protocol/exchange.h"

namespace headroom::gateway {

class ForeignCancels {
public:
    explicit ForeignCancels(const Settings& settings);

    // The caller must send `cancel` to every exchange. Only one that `is_awaited` gets an outcome.
    void on_sent(const OrderRequest& cancel, bool is_awaited, const std::string& labels);
    // The first that a cancel of its order came with.
    [[nodiscard]] std::string labels_of(const OrderRequest& cancel) const;
    // The outcome, if this is it: a cancellation, or the last rejection if there was none. If one
    // that nobody awaited has ended the order, its repeat gets that cancellation.
    std::optional<Report> on_report(const Report& report);

    // Those to send to every exchange again.
    std::vector<OrderRequest> take_due(Instant now);
    // Those that wait for that.
    [[nodiscard]] std::vector<OrderRequest> postponed() const;

private:
    using Accounts = boost::container::small_vector<AccountId, 1>;
    struct Asked {
        Accounts accounts;
        std::string labels;
        std::size_t answers_left = 0;
        Instant last_at = Instant::max();  // A repeat from then on is the last.
        bool is_last = false;
        bool is_awaited = false;
    };

    std::optional<Report> claim(const Token& token, const Accounts& accounts);

    std::uint32_t exchanges_;
    Duration arrives_within_;
    std::map<Token, Asked> asked_;
    std::vector<Token> rejected_;  // Since the last take_due().
    std::multimap<Instant, Token> due_;
    // With no unit charge in the key, as an inherited cancel has none.
    std::map<Token, std::pair<Accounts, Report>> unclaimed_;
};

}  // namespace headroom::gateway
