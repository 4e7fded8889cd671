#include "lookup/inquest.h"

namespace headroom::lookup {
namespace {

constexpr Duration scan_every = 50ms;
constexpr std::size_t entries_per_tick_max = 256;
// A ring is salvaged by the next incarnation that lives long enough, so the first few will do.
constexpr std::size_t successors_read_max = 3;

Answer answer_of(const records::Record& record) {
    return {.verdict = verdict_of(record.reason),
            .reason = record.reason,
            .repeated = true,
            .charge = record.charge,
            .token = record.token,
            .worst_price = record.price};
}

// The exchange knows only the token, so for an amend the charge is the whole and not the extra.
records::Record approval_of(const DropEvent& event) {
    return {.token = event.token,
            .account = event.account,
            .price = event.price,
            .charge = times(event.token.unit_charge, event.quantity).value_or(money_max)};
}

}  // namespace

Outcome Inquest::ask(const Question& question) {
    const std::uint32_t number = settings_.topology.shard_of(question.account);
    if (!searches_.contains(question.id) && searches_.size() >= ids_max) return {};
    Search& search = searches_.try_emplace(question.id, Search{.shard = number}).first->second;
    search.vouched = search.vouched || question.vouched;
    if (!shards_.contains(number)) {
        shards_.emplace(number, Shard{Aftermath(incarnation_, settings_.topology.exchanges),
                                      open_(journal::journal_of_shard(number), 1)});
    }
    const Shard& shard = shards_.at(number);

    std::optional<records::Record> record = stands(search) ? search.record : std::nullopt;
    if (!record && search.concluded) {
        if (!search.vouched && !shard.reclaimed()) return {};
        const DropEvent* event = shard.aftermath.unsaved(question.id);
        if (event == nullptr && archived_) return {};
        if (event == nullptr) return {.fate = Fate::absent, .reclaimed = shard.reclaimed()};
        record = approval_of(*event);
    }
    if (!record || record->account != question.account) return {};
    Outcome outcome{.fate = record->reason == Reason::none ? Fate::approved : Fate::denied,
                    .reclaimed = shard.reclaimed(),
                    .answer = answer_of(*record)};
    if (outcome.reclaimed && outcome.fate == Fate::approved) shard.aftermath.add_trading(outcome);
    return outcome;
}

// Under the stricter answer settings, a later record can still void an approval.
bool Inquest::stands(const Search& search) const {
    return search.record && (search.concluded || search.record->reason != Reason::none ||
                             settings_.answer_when == AnswerWhen::recorded);
}

bool Inquest::on_message(Instant now, NodeId from, Frame frame) {
    for (auto& [number, shard] : shards_) {
        if (shard.reader->on_message(now, from, frame)) return true;
    }
    return scan_ && scan_->on_message(now, from, frame);
}

Result<std::size_t> Inquest::on_tick(Instant now) {
    std::size_t read = 0;
    for (auto& [number, shard] : shards_) {
        for (std::size_t count = 0; count < entries_per_tick_max; ++count, ++read) {
            const auto entry = shard.reader->next();
            if (!entry) break;
            if (auto applied = shard.aftermath.apply(entry->bytes); !applied) {
                return tl::unexpected(applied.error());
            }
        }
        shard.reader->on_tick(now);
        shard.caught_up = shard.caught_up || shard.reader->at_end();
    }
    if (!scan_ && now >= scan_due_) start_scan(now);
    if (!scan_) return read;
    scan_->on_tick(now);
    return continue_scan().map([&](std::size_t more) { return read + more; });
}

void Inquest::start_scan(Instant now) {
    scan_due_ = now + scan_every;
    std::optional<journal::Index> first;
    std::set<Incarnation> successors;
    for (auto& [id, search] : searches_) {
        if (search.concluded || stands(search)) continue;
        const Shard& shard = shards_.at(search.shard);
        search.in_scan = true;
        search.final_scan = search.vouched || shard.reclaimed();
        first = std::min(first.value_or(search.next), search.next);
        if (!shard.reclaimed()) continue;
        const auto& later = shard.aftermath.successors();
        successors.insert(later.begin(),
                          later.begin() + std::min(later.size(), successors_read_max));
    }
    if (!first) return;
    scan_ = open_(journal::journal_of(incarnation_), *first);
    scan_next_ = *first;
    scanning_own_ = true;
    scan_later_.assign(successors.begin(), successors.end());
}

Result<std::size_t> Inquest::continue_scan() {
    std::size_t read = 0;
    for (; read < entries_per_tick_max; ++read) {
        const auto entry = scan_->next();
        if (!entry) break;
        const auto found = records::read_entry(entry->bytes);
        if (!found) return tl::unexpected(found.error());
        for (const records::Record& record : *found) note(record);
        if (!scanning_own_) continue;
        archived_ = archived_ || entry->index != scan_next_;
        scan_next_ = entry->index + 1;
    }
    if (!scan_->at_end()) return read;
    if (scan_later_.empty()) {
        end_scan();
    } else {
        scanning_own_ = false;
        scan_ = open_(journal::journal_of(scan_later_.front()), 1);
        scan_later_.pop_front();
    }
    return read;
}

void Inquest::end_scan() {
    scan_.reset();
    for (auto& [id, search] : searches_) {
        if (!std::exchange(search.in_scan, false)) continue;
        search.next = std::max(search.next, scan_next_);
        search.concluded = search.final_scan;
    }
}

void Inquest::note(const records::Record& record) {
    if (record.token.incarnation != incarnation_ || record.kind == records::Kind::report) return;
    if (record.kind == records::Kind::voided) {
        const auto approval = approvals_.find(record.token.serial);
        if (approval == approvals_.end()) return;
        searches_.at(approval->second).record->reason = Reason::deadline_passed;
        return;
    }
    const auto found = searches_.find({{incarnation_, record.connection}, record.sequence});
    if (found == searches_.end() || !found->second.in_scan || found->second.record) return;
    found->second.record = record;
    if (record.kind == records::Kind::approval) approvals_[record.token.serial] = found->first;
}

}  // namespace headroom::lookup
