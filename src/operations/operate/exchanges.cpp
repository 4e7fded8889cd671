#include "operate/exchanges.h"

#include <thread>

#include "protocol/exchange.h"
#include "runtime/clock.h"
#include "venue/control.h"

namespace headroom::operate {
namespace {

constexpr Duration ask_again_after = 20ms;
constexpr Duration cancel_patience = 1s;

// Gives those that have not answered as wanted by the timeout.
template <class Answer, class Query, class IsDone>
std::vector<NodeId> ask_until(Session& session, const Query& query, Duration timeout,
                              const IsDone& is_done) {
    std::vector<NodeId> left = session.file().nodes(Role::exchange);
    for (const Instant deadline = runtime::now() + timeout;;) {
        const auto answers = session.client().ask_each<Answer>(
            left, query, std::max(deadline - runtime::now(), ask_again_after));
        for (const auto& [node, answer] : answers) {
            if (is_done(answer)) std::erase(left, node);
        }
        if (left.empty() || runtime::now() >= deadline) return left;
        std::this_thread::sleep_for(ask_again_after);
    }
}

}  // namespace

std::vector<NodeId> exchanges_with_cancels_waiting(Session& session) {
    return ask_until<venue::ExchangeView>(
        session, venue::ExchangeControl{}, cancel_patience,
        [](const auto& view) { return view.cancels_waiting == 0; });
}

Result<> wait_for_day_orders(Session& session, Duration timeout) {
    const auto left = ask_until<RestAnswer>(
        session, RestQuery{}, timeout, [](const auto& answer) { return answer.day_orders == 0; });
    if (left.empty()) return {};
    return failure(
        "{} has not confirmed that the last day's orders are cancelled, so they could still trade; "
        "bring it and every shard back, or add --confirm",
        node_name(left.front()));
}

}  // namespace headroom::operate
