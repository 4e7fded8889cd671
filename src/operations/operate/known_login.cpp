#include "operate/known_login.h"

#include "protocol/login_query.h"

namespace headroom::operate {
namespace {
// In short rounds, so that a dead gateway does not hold up the kill of a login that another has.
constexpr Duration round_patience = 50ms;
constexpr int rounds_max = 10;

Result<bool> find(Session& session, const LoginQuery& query) {
    const std::string& name = query.name;
    std::vector<NodeId> silent = session.file().nodes(Role::gateway);
    bool all_list_theirs = true;
    for (int round = 0; round < rounds_max && !silent.empty(); ++round) {
        for (const auto& [gateway, view] :
             session.client().ask_each<LoginView>(silent, query, round_patience)) {
            if (view.name != name) continue;
            if (view.state == LoginView::State::present) return true;
            all_list_theirs = all_list_theirs && view.state == LoginView::State::absent;
            std::erase(silent, gateway);
        }
    }
    if (!silent.empty() || !all_list_theirs) return false;
    return failure("no gateway has a login named {:?}; check it against the clients file", name);
}

}  // namespace

Result<bool> find_login(Session& session, const std::string& name) { return find(session, {name}); }

bool find_trader(Session& session, const std::string& name) {
    return find(session, {.name = name, .is_trader = 1}).value_or(false);
}

}  // namespace headroom::operate
