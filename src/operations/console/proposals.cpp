#include "console/proposals.h"

#include "runtime/clock.h"

namespace headroom::console {

std::unique_lock<std::mutex> Proposals::lock_unexpired() {
    std::unique_lock lock(mutex_);
    std::erase_if(waiting_, [&, now = runtime::wall_ns()](const Proposal& each) {
        const bool has_lapsed = Duration{now - each.wall_ns} > age_max;
        if (has_lapsed && each.approvals == 0) dropped_.push_back({each, {}, now});
        return has_lapsed;
    });
    return lock;
}

Result<> Proposals::add(Proposal proposal) {
    const auto lock = lock_unexpired();
    const auto same = std::ranges::find(waiting_, proposal.id, &Proposal::id);
    if (same != waiting_.end() && same->what == proposal.what &&
        (!same->lines || (proposal.lines && *same->lines == *proposal.lines))) {
        return {};
    }
    if (waiting_.size() >= count_max) return failure("{} proposals are waiting already", count_max);
    // Otherwise it could be swapped for another between an operator's reading and approving it.
    if (!used_ids_.insert(proposal.id).second) {
        return failure("the id {:016x} has been proposed before", proposal.id);
    }
    waiting_.push_back(std::move(proposal));
    return {};
}

void Proposals::remove(std::uint64_t id) {
    const auto lock = lock_unexpired();
    std::erase_if(waiting_, [&](const Proposal& each) { return each.id == id; });
}

Proposals::Rejection Proposals::reject(std::uint64_t id, const std::string& who) {
    const auto lock = lock_unexpired();
    const auto found = std::ranges::find(waiting_, id, &Proposal::id);
    if (found == waiting_.end()) return Rejection::not_waiting;
    if (found->approvals != 0) return Rejection::too_late;
    dropped_.push_back({std::move(*found), who, runtime::wall_ns()});
    waiting_.erase(found);
    return Rejection::done;
}

bool Proposals::begin_approval(std::uint64_t id) {
    const auto lock = lock_unexpired();
    const auto found = std::ranges::find(waiting_, id, &Proposal::id);
    if (found != waiting_.end()) ++found->approvals;
    return found != waiting_.end();
}

void Proposals::withdraw_approval(std::uint64_t id) {
    const auto lock = lock_unexpired();
    const auto found = std::ranges::find(waiting_, id, &Proposal::id);
    if (found != waiting_.end()) --found->approvals;
}

std::optional<Proposal> Proposals::find(std::uint64_t id) {
    const auto lock = lock_unexpired();
    const auto found = std::ranges::find(waiting_, id, &Proposal::id);
    return found == waiting_.end() ? std::nullopt : std::optional(*found);
}

std::vector<Proposal> Proposals::list() {
    const auto lock = lock_unexpired();
    return waiting_;
}

std::vector<DroppedProposal> Proposals::dropped() {
    const auto lock = lock_unexpired();
    return dropped_;
}

void Proposals::on_noted(std::uint64_t id) {
    const auto lock = lock_unexpired();
    std::erase_if(dropped_, [&](const DroppedProposal& each) { return each.proposal.id == id; });
}

}  // namespace headroom::console
