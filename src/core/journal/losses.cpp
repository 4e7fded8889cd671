#include "journal/losses.h"

#include <fmt/core.h>

#include <functional>

#include "journal/peers.h"
#include "journal/tenure.h"
#include "protocol/names.h"

namespace headroom::journal {

namespace {

// The first may answer a question that was already on its way.
constexpr std::uint64_t reports_for_certainty = 2;
constexpr Duration witness_gone_after = 10 * attest_interval;

std::optional<std::uint32_t> writer_of(JournalId journal) {
    if (!has_one_writer(journal)) return std::nullopt;
    return gateway_of(incarnation_of(journal));
}

std::string journal_name(JournalId journal) {
    return is_shard(journal) ? fmt::format("shard {}", raw(journal))
                             : fmt::format("journal {:x}", raw(journal));
}

}  // namespace

bool Losses::is_held(JournalId journal, Stamp stamp) const {
    // Keepers that all hold the shards can have sealed a journal short only with consent.
    const bool may_end = has_one_writer(journal) && topology_.keepers == topology_.copies;
    const auto answers = [&](const CopyState& state) {
        return state.lineage.contains(stamp) || (may_end && state.sealed());
    };
    const auto has_it = [&](const Peers::View& view) { return answers(view.state); };
    const Copy* own = store_.find(journal);
    if (own != nullptr && answers(own->state)) return true;
    const auto views = peers_.all_views().find(journal);
    return views != peers_.all_views().end() && std::ranges::any_of(views->second, has_it);
}

Losses::Moment Losses::moment(JournalId journal) const {
    return {peers_.known_boots(journal), peers_.reports(journal)};
}

bool Losses::has_news_since(JournalId journal, Moment& since) const {
    const Moment now = moment(journal);
    if (now.boots != since.boots) since = now;
    const auto own = Placement(topology_, journal).copy_on(self_);
    for (std::size_t copy = 0; copy < topology_.copies; ++copy) {
        if (copy != own && now.reports[copy] < since.reports[copy] + reports_for_certainty) {
            return false;
        }
    }
    return true;
}

bool Losses::on_attested(Instant now, NodeId witness, const Attest& attest) {
    if (is_held(attest.journal, attest.saved) || given_up_.contains(attest.journal)) return true;
    if (is_clients_session(attest.journal) && witness.role != Role::archiver) return false;
    const std::pair key{witness, attest.journal};
    Testimonies& list = contradictions_.contains(key) ? contradictions_ : suspicions_;
    const Moment since = moment(attest.journal);
    const bool is_early = std::ranges::count(since.boots, 0) != 0;
    const Testimony testimony{attest.saved, since, now, is_early,
                              !is_early && peers_.is_seasoned(now)};
    list.try_emplace(key, testimony).first->second.heard_at = now;
    return false;
}

bool Losses::bars(JournalId journal) const {
    return bars_counting() || (lone_gateway_ && lone_gateway_ == writer_of(journal));
}

std::optional<std::uint32_t> Losses::find_lone_gateway() const {
    std::set<std::optional<std::uint32_t>> all;
    for (const auto& [key, testimony] : contradictions_) {
        const bool is_late = testimony.is_late || peers_.follows_seasoned_peer();
        all.insert(is_late && key.first.role != Role::archiver ? writer_of(key.second)
                                                               : std::nullopt);
    }
    return all.size() == 1 ? *all.begin() : std::nullopt;
}

bool Losses::is_short_of(JournalId journal) const {
    const auto own = Placement(topology_, journal).copy_on(self_);
    const Copy* copy = store_.find(journal);
    return own && copy != nullptr &&
           extent(copy->state.lineage.last, copy->remembered()[*own] != 0) <
               peers_.all_views().at(journal)[*own].owed;
}

std::optional<Losses::Shortfall> Losses::find_shortfall() const {
    for (const auto& [journal, views] : peers_.all_views()) {
        const Copy* own = store_.find(journal);
        // Ended journals add up over the years, and no writer can put a hole in one.
        if (own == nullptr ||
            (has_one_writer(journal) && own->state.sealed() && !is_short_of(journal)))
            continue;
        const Placement placement(topology_, journal);
        const Holdings remembered = own->remembered();
        Shortfall found{journal, {}, moment(journal)};
        if (is_short_of(journal)) found.keepers.push_back(self_);
        for (std::size_t other = 0; other < placement.copies(); ++other) {
            const Peers::View& view = views[other];
            const Index has = extent(view.state.lineage.last, view.remembered[other] != 0);
            if (found.since.reports[other] != 0 && !peers_.is_forgiven(placement.keeper(other)) &&
                has < std::max(view.owed, remembered[other])) {
                found.keepers.push_back(placement.keeper(other));
            }
        }
        if (found.keepers.size() >= majority_of(placement.copies())) return found;
    }
    return std::nullopt;
}

std::optional<std::string> Losses::doubt_of_own_disk() const {
    for (const auto& [journal, views] : peers_.all_views()) {
        if (!is_short_of(journal)) continue;
        return fmt::format("another keeper saw it hold more of {}", journal_name(journal));
    }
    if (suspicions_.empty()) return std::nullopt;
    const auto& [key, testimony] = *suspicions_.begin();
    return fmt::format("no keeper that it hears has entry {} of {}, which {} knows to be saved",
                       testimony.stamp.index, journal_name(key.second), node_name(key.first));
}

// A later loss would take most of the journal's keepers again, and so would have restarted them.
bool Losses::is_within_consent(JournalId journal) const {
    if (!was_accepted_ || !has_one_writer(journal)) return false;
    const Placement placement(topology_, journal);
    std::size_t restarted = 0;
    for (std::size_t copy = 0; copy < placement.copies(); ++copy)
        restarted += placement.keeper(copy) != self_ && !peers_.is_forgiven(placement.keeper(copy));
    return restarted < majority_of(placement.copies());
}

void Losses::review() {
    const auto found = find_shortfall();
    if (!found || !shortfall_ || found->journal != shortfall_->journal) shortfall_ = found;
    if (shortfall_ && has_news_since(shortfall_->journal, shortfall_->since)) {
        shortfall_->is_certain = true;
    }
    const auto is_upheld = [&](const Testimonies::value_type& each) {
        return is_held(each.first.second, each.second.stamp);
    };
    std::erase_if(contradictions_, is_upheld);
    std::erase_if(suspicions_, is_upheld);
    for (auto at = suspicions_.begin(); at != suspicions_.end();) {
        const auto each = at++;
        if (!has_news_since(each->first.second, each->second.since)) continue;
        if (is_within_consent(each->first.second)) {
            // Its gateway was down when the operator gave consent.
            given_up_.insert(each->first.second);
            suspicions_.erase(each);
        } else {
            contradictions_.insert(suspicions_.extract(each));
        }
    }
    has_early_suspicion_ = std::ranges::any_of(suspicions_, [this](const auto& each) {
        return each.second.is_early &&
               std::ranges::count(peers_.known_boots(each.first.second), 0) == 0;
    });
    lone_gateway_ = find_lone_gateway();
    std::string text = describe();
    if (!text.empty() && told_.empty()) host_.log(Severity::alert, "Refusing to count: " + text);
    told_ = std::move(text);
}

// An archiver can go back to where the keepers end, if they have anything of that journal.
bool Losses::must_be_emptied(NodeId witness, JournalId journal) const {
    if (!is_shard(journal)) return false;
    const auto has_any = [](const Peers::View& view) { return view.state.lineage.last != 0; };
    const Copy* own = store_.find(journal);
    return witness.role != Role::archiver || ((own == nullptr || own->state.lineage.last == 0) &&
                                              std::ranges::none_of(peers_.views(journal), has_any));
}

bool Losses::is_opposed(Instant now) const {
    return std::ranges::any_of(contradictions_, [&](const Testimonies::value_type& each) {
        return must_be_emptied(each.first.first, each.first.second) &&
               now - each.second.heard_at < witness_gone_after;
    });
}

// A promise would leave an incarnation's last entries undecided, if no shard knows to seal it.
void Losses::fence_gateways() {
    for (std::uint32_t first = 0; first < topology_.ledger_keepers; ++first) {
        const JournalId mark = loss_mark_of(first);
        if (Placement(topology_, mark).copy_on(self_)) store_.copy(mark);
    }
    for (auto& [journal, copy] : store_.copies()) {
        if (is_clients_session(journal))
            store_.promise(copy, copy.state.promised + epochs_per_loss);
        if (has_one_writer(journal)) given_up_.insert(journal);
    }
}

void Losses::accept(Instant now) {
    const auto is_present = [&](const Testimonies::value_type& each) {
        return is_shard(each.first.second) && now - each.second.heard_at < witness_gone_after;
    };
    if (told_.empty()) return;
    if (std::ranges::any_of(contradictions_, is_present)) {
        std::erase_if(contradictions_, std::not_fn(is_present));
        return review();
    }
    for (const auto& [key, testimony] : std::exchange(contradictions_, {})) {
        if (!is_shard(key.second)) given_up_.insert(key.second);
    }
    peers_.forgive_losses();
    fence_gateways();
    was_accepted_ = true;
    host_.log(Severity::warning, "An operator has accepted the loss; going on with what is left");
    review();
}

std::string Losses::describe() const {
    std::string cause;
    std::set<std::string> holders;
    if (shortfall_ && shortfall_->is_certain) {
        for (const NodeId each : shortfall_->keepers)
            cause += (cause.empty() ? "" : " and ") + node_name(each);
        cause += fmt::format(" have {} lost entries of {}",
                             shortfall_->keepers.size() == 2 ? "both" : "all",
                             journal_name(shortfall_->journal));
    }
    for (const auto& [key, testimony] : contradictions_) {
        const auto& [witness, journal] = key;
        const bool is_holder = must_be_emptied(witness, journal);
        if (is_holder) holders.insert(node_name(witness));
        if (!cause.empty()) continue;
        cause = fmt::format("no keeper has entry {} of {}, which {} knows to be saved",
                            testimony.stamp.index, journal_name(journal),
                            is_holder || !is_shard(journal) ? node_name(witness) : "the archive");
    }
    if (cause.empty()) return {};
    if (lone_gateway_ && !bars_counting())
        cause += fmt::format(" (only gateway:{} says so, and only it is stopped)", *lone_gateway_);
    std::string first;
    for (const std::string& holder : holders) first += (first.empty() ? "stop " : ", ") + holder;
    if (!first.empty())
        first += " and move aside the data, which is newer than the keepers', then ";
    return fmt::format(
        "{}, so confirmed commands and fills may be missing. Put the keepers' folders back, or "
        "restore a backup. To go on without what is lost, {}run `headroom accept-loss`",
        cause, first);
}

}  // namespace headroom::journal
