// Whose each open order is, and how many executions one incarnation has seen of each trader that
// has a limit. If those alone reach it, the trader stops here before its caller hears of the fill.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "gateway/trader_table.h"
#include "headroom/types.h"

namespace headroom::gateway {

struct OpenOrder;

class Traders {
public:
    explicit Traders(TraderTable& table) : table_(table) {}

    void on_rules(std::uint32_t shard, const std::vector<TraderRule>& rules);

    // Until then, no order needs the next four.
    [[nodiscard]] bool knows_any() const { return !by_order_.empty() || !heirs_.empty(); }
    // Each new order needs it, as it may have the place of one that has ended.
    void assign(const OpenOrder* order, TraderKey trader);
    // `amended` is an order of its own if the amend doesn't fit `order`. Otherwise `trader` gets
    // the order only once the exchange has taken the amend.
    void on_amend(const OpenOrder* order, const OpenOrder* amended, std::uint64_t serial,
                  TraderKey trader);
    void on_report(const OpenOrder* order, const Report& report);
    [[nodiscard]] bool is_stopped(const OpenOrder* order, std::uint32_t shard) const;

    // Adds the counts that this session with shard 0 has yet to carry.
    void take_counts(std::uint64_t session, std::vector<Executions>& counts);

private:
    struct Count {
        std::uint64_t round = 0;
        std::uint64_t executions = 0;
        std::uint32_t executions_max = 0;
    };

    struct Heir {
        std::uint64_t serial = 0;  // Of the unanswered amend that names it.
        TraderKey trader{};
    };

    void on_fill(const OpenOrder* order);
    void publish();

    TraderTable& table_;
    boost::unordered_flat_map<const OpenOrder*, TraderKey> by_order_;
    boost::unordered_flat_map<const OpenOrder*, Heir> heirs_;
    std::vector<TraderRule> rules_;  // Shard 0's.
    std::map<TraderKey, Count> counts_;
    std::set<TraderKey> due_;
    std::uint64_t session_ = 0;
};

}  // namespace headroom::gateway
