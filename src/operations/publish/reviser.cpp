#include "publish/reviser.h"

#include "runtime/clock.h"

namespace headroom::publish {
namespace {

constexpr Duration command_timeout = 5s;
constexpr Duration warning_interval = 10s;
// A session remembers every command that it has seen.
constexpr std::size_t revisions_per_session = 1000;

}  // namespace

Revision revision_for(Volatilities& wanted, const Reference& reference, double step) {
    const auto move_of = [&](InstrumentId id, double volatility) {
        return std::abs(volatility / reference.contract(id).volatility - 1);
    };
    erase_if(wanted, [&](const auto& each) {
        return !reference.is_listed(each.first) || reference.contract(each.first).retired != 0 ||
               move_of(each.first, each.second) <= step;
    });
    std::vector<std::pair<double, InstrumentId>> moves;
    for (const auto& [id, volatility] : wanted) moves.emplace_back(move_of(id, volatility), id);
    std::ranges::sort(moves, std::greater());
    moves.resize(std::min(moves.size(), revised_at_once_max));
    Revision revision{.extent = reference.extent(), .edition = reference.edition()};
    for (const auto& [move, id] : moves) {
        revision.contracts.push_back({.instrument = id, .contract = reference.contract(id)});
        revision.contracts.back().contract.volatility = wanted.at(id);
    }
    return revision;
}

void Reviser::poll() {
    session_.repair();  // It also finishes a revision that reached only some shards.
    inbox_.follow(session_.reference());
    for (const auto& [id, volatility] : inbox_.take_volatilities()) wanted_[id] = volatility;
    const Instant now = runtime::now();
    if (wanted_.empty()) return;
    Result<> done = failure("shard 0 has no leader");
    if (!session_.is_cut_off()) {
        const config::ClusterFile& file = session_.file();
        Revision revision = revision_for(wanted_, *session_.reference(), file.volatility_step);
        inbox_.set_volatilities_left(wanted_.size());
        if (wanted_.empty() || now < revise_at_) return;
        done = submit(std::move(revision));
    }
    if (done || now < warn_at_) return;
    warn_at_ = now + warning_interval;
    log_.log(Severity::warning,
             fmt::format("{} volatilities are not in force yet: {}", wanted_.size(), done.error()));
}

// Whatever comes of it, the next poll compares with what the ledger has, so nothing is lost.
Result<> Reviser::submit(Revision revision) {
    const operate::Receipt receipt = session_.submit(
        {.command = {.id = session_.client().loop().random(),
                     .kind = CommandKind::revise,
                     .desk = fmt::format("set {} volatilities", revision.contracts.size()),
                     .who = "feed:0",
                     .why = "the market moved",
                     .wall_ns = session_.client().loop().wall_ns(),
                     .revision = {std::move(revision)}}},
        command_timeout);
    if (receipt.state == CommandState::rejected) return failure("{}", receipt.error);
    revise_at_ = runtime::now() + session_.file().volatility_interval;
    if (++revisions_ % revisions_per_session == 0) {
        auto fresh = operate::Session::open(session_.file(), session_.reference());
        if (fresh) session_ = std::move(*fresh);
    }
    if (receipt.state == CommandState::in_force) return {};
    return failure("a shard or a gateway has not confirmed them");
}

}  // namespace headroom::publish
