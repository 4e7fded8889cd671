#include "score.h"

#include <queue>

#include "audit/histogram.h"
#include "base/parallel.h"
#include "bench/player.h"

namespace headroom::redis {
namespace {

constexpr std::int64_t backlog_ns = 1'000'000;

bool is_late(const Trade& trade) {
    return trade.answered_ns == unanswered ||
           trade.answered_ns - trade.due_ns > bench::answer_due.count();
}

struct RoomCounts {
    std::atomic<std::uint64_t> had_room = 0;
    std::atomic<std::uint64_t> denied = 0;
    std::atomic<std::uint64_t> missed = 0;
};

// An approval counts from its order's arrival until its end at the exchange.
void replay(std::vector<const Trade*>& trades, Money room, RoomCounts& counts) {
    std::ranges::sort(trades, {}, &Trade::due_ns);
    using Ending = std::pair<std::int64_t, Money>;
    std::priority_queue<Ending, std::vector<Ending>, std::greater<>> endings;
    for (const Trade* trade : trades) {
        for (; !endings.empty() && endings.top().first <= trade->due_ns; endings.pop()) {
            room += endings.top().second;
        }
        if (trade->charge <= room) {
            ++counts.had_room;
            if (!trade->approved) ++counts.denied;
            if (!trade->approved || is_late(*trade)) ++counts.missed;
        }
        if (!trade->approved) continue;
        room -= trade->charge;
        endings.emplace(trade->ends_ns(), trade->freed);
    }
}

double per_million(std::uint64_t part, std::uint64_t whole) {
    return whole == 0 ? 0 : 1e6 * static_cast<double>(part) / static_cast<double>(whole);
}

}  // namespace

Json score(const Day& day, std::int64_t length_ns) {
    std::vector<std::vector<const Trade*>> by_account(day.limits.size());
    audit::Histogram waits;
    audit::Histogram last_waits;
    std::uint64_t orders = 0;
    std::uint64_t approved = 0;
    std::uint64_t late = 0;
    for (const auto& trades : day.trades) {
        orders += trades.size();
        for (const Trade& trade : trades) {
            by_account[trade.account].push_back(&trade);
            approved += trade.approved ? 1 : 0;
            late += is_late(trade) ? 1 : 0;
            if (trade.answered_ns == unanswered) continue;
            waits.add(trade.answered_ns - trade.due_ns);
            if (trade.due_ns > length_ns / 10 * 9) last_waits.add(trade.answered_ns - trade.due_ns);
        }
    }
    RoomCounts counts;
    on_all_cores(by_account.size(), [&](std::size_t account) {
        replay(by_account[account], day.limits[account], counts);
    });
    return {{"orders", orders},
            {"orders_per_s", 1e9 * static_cast<double>(orders) / static_cast<double>(length_ns)},
            {"approved", approved},
            {"blocked", waits.count() - approved},
            {"unanswered", orders - waits.count()},
            {"answer_ns",
             {{"p50", waits.quantile(0.5)},
              {"p99", waits.quantile(0.99)},
              {"p999", waits.quantile(0.999)},
              {"max", waits.max()}}},
            {"late_ppm", per_million(late, orders)},
            {"denied_valid_ppm", per_million(counts.denied, counts.had_room)},
            {"missed_ppm", per_million(counts.missed, counts.had_room)},
            {"held", waits.count() == orders && last_waits.quantile(0.5) < backlog_ns}};
}

}  // namespace headroom::redis
