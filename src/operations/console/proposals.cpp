#include "console/proposals.h"

#include "base/wire.h"
#include "config/files.h"
#include "runtime/clock.h"

namespace headroom::console {
namespace {

constexpr std::string_view format_mark = "headroom proposals 1\n";

struct Kept {
    std::uint64_t id = 0;
    std::int64_t wall_ns = 0;  // When it was dropped, or zero.
    std::string login;
    std::string what;
    std::string why;
    std::string rejected_by;
};

Kept kept_of(const DroppedProposal& dropped) {
    const Proposal& proposal = dropped.proposal;
    const auto& fields = proposal.request.fields;
    return {proposal.id,
            dropped.wall_ns,
            proposal.login,
            proposal.what,
            fields.contains("why") ? fields.at("why") : "",
            dropped.rejected_by};
}

}  // namespace

Result<> Proposals::keep_in(config::Path file) {
    const std::lock_guard lock(mutex_);
    file_ = std::move(file);
    const auto is_present = config::is_present(file_);
    if (is_present != true) return is_present.map([](bool) {});
    const auto text = config::read_file(file_);
    if (!text) return tl::unexpected(text.error());
    const Buffer bytes(text->begin(), text->end());
    const auto all = text->starts_with(format_mark)
                         ? wire::decode<std::vector<Kept>>(Bytes(bytes).subspan(format_mark.size()))
                         : std::nullopt;
    if (!all)
        return failure("{} is damaged; delete it, which leaves its proposals unrecorded",
                       file_.string());
    for (const auto& [id, wall_ns, login, what, why, rejected_by] : *all) {
        dropped_.push_back(
            {{.id = id, .login = login, .what = what, .request = {.fields = {{"why", why}}}},
             rejected_by,
             wall_ns != 0 ? wall_ns : runtime::wall_ns()});
        used_ids_.insert(id);
    }
    save();
    return {};
}

// One that is being approved may be in force, and then has its own record.
void Proposals::save() const {
    if (file_.empty()) return;
    std::vector<Kept> all;
    std::ranges::transform(dropped_, std::back_inserter(all), kept_of);
    for (const Proposal& each : waiting_) {
        if (each.approvals == 0) all.push_back(kept_of({each}));
    }
    const Buffer bytes = wire::encode(all);
    std::ignore = config::replace_file(
        file_, std::string(format_mark).append(bytes.begin(), bytes.end()), config::Readers::owner);
}

std::unique_lock<std::mutex> Proposals::lock_unexpired() {
    std::unique_lock lock(mutex_);
    std::erase_if(waiting_, [&, now = runtime::wall_ns()](const Proposal& each) {
        const bool has_lapsed = Duration{now - each.wall_ns} > age_max;
        if (has_lapsed && each.approvals == 0) {
            dropped_.push_back({each, {}, now});
            note_settled({each.id, false, "dropped, as nobody approved it"});
        }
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
    save();
    return {};
}

void Proposals::note_settled(SettledProposal settled) {
    if (settled_.size() == count_max) settled_.erase(settled_.begin());
    settled_.push_back(std::move(settled));
}

void Proposals::on_approved(std::uint64_t id, const std::string& who) {
    const auto lock = lock_unexpired();
    std::erase_if(waiting_, [&](const Proposal& each) { return each.id == id; });
    note_settled({id, true, "approved by " + who});
    save();
}

void Proposals::on_refused(std::uint64_t id, const std::string& who, const std::string& cause) {
    const auto lock = lock_unexpired();
    const auto found = std::ranges::find(waiting_, id, &Proposal::id);
    if (found == waiting_.end()) return;
    const std::string how = fmt::format("refused when {} approved it: {}", who, cause);
    if (found->approvals == 1) {
        found->what += ", as it was " + how;
        dropped_.push_back({std::move(*found), "the console", runtime::wall_ns()});
    }
    waiting_.erase(found);
    note_settled({id, false, how});
    save();
}

std::vector<SettledProposal> Proposals::settled() {
    const auto lock = lock_unexpired();
    return settled_;
}

Proposals::Rejection Proposals::reject(std::uint64_t id, const std::string& who) {
    const auto lock = lock_unexpired();
    const auto found = std::ranges::find(waiting_, id, &Proposal::id);
    if (found == waiting_.end()) return Rejection::not_waiting;
    if (found->approvals != 0) return Rejection::too_late;
    dropped_.push_back({std::move(*found), who, runtime::wall_ns()});
    note_settled({id, false, "rejected by " + who.substr(0, who.find(" ("))});
    waiting_.erase(found);
    save();
    return Rejection::done;
}

bool Proposals::begin_approval(std::uint64_t id) {
    const auto lock = lock_unexpired();
    const auto found = std::ranges::find(waiting_, id, &Proposal::id);
    if (found != waiting_.end()) ++found->approvals;
    save();
    return found != waiting_.end();
}

void Proposals::withdraw_approval(std::uint64_t id) {
    const auto lock = lock_unexpired();
    const auto found = std::ranges::find(waiting_, id, &Proposal::id);
    if (found != waiting_.end()) --found->approvals;
    save();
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
    save();
}

}  // namespace headroom::console
