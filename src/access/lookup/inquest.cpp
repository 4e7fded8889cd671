#include "lookup/inquest.h"

#include "archive/topics.h"
#include "protocol/labels.h"

namespace headroom::lookup {
namespace {

constexpr Duration scan_every = 10ms;
constexpr std::size_t serial_ranges_max = 256;
constexpr std::size_t changes_kept = 1 << 16;
constexpr std::size_t changes_per_reply = 1024;

Answer answer_of(const records::Record& record) {
    return {.verdict = verdict_of(record.reason),
            .reason = record.reason,
            .repeated = true,
            .charge = record.charge,
            .token = record.token,
            .worst_price = record.price};
}

journal::Mark trades_of(const Question& question) {
    const Token& token = question.token;
    const std::uint64_t first = question.earlier.empty() ? token.serial : question.earlier.front();
    return archive::about_serials(token.incarnation, first, token.serial);
}

Reply trading_in(const Aftermath& aftermath, const Question& question) {
    Reply reply{{.fate = Fate::approved,
                 .reclaimed = true,
                 .answer = answer_of({.token = question.token})}};
    aftermath.add_trading(reply.outcome);
    aftermath.list_trades(question, reply);
    return reply;
}

}  // namespace

Reply Inquest::ask(const Question& question, const ExchangeOf& exchange_of) {
    if (!exchange_of_) exchange_of_ = exchange_of;
    if (question.account == any_account) return ask_any_shard(question);
    return ask_by_account(question, question.account);
}

// An entry that releases the account comes before any that would settle its orders there.
Reply Inquest::ask_by_account(const Question& question, AccountId account) {
    account = without_generation(account);
    Trail trail{Placement(settings_.topology).first_shard_of(account)};
    for (std::uint32_t moves = 0; const auto number = number_of(trail);) {
        if (!shard_at(*number).pass.aftermath.custody().follow(account, trail, moves))
            return ask(question, *number);
    }
    return {};
}

std::optional<std::uint32_t> Inquest::number_of(const Trail& trail) {
    if (trail.hops.empty()) return trail.first_shard;
    const std::size_t place = std::ranges::find(trails_, trail) - trails_.begin();
    if (shards_max + place >= trails_max) return std::nullopt;
    if (place == trails_.size()) trails_.push_back(trail);
    return shards_max + place;
}

Trail Inquest::trail_of(std::uint32_t number) const {
    return number < shards_max ? Trail{number} : trails_[number - shards_max];
}

// A place beyond the end is one of an earlier inquest's.
Reply Inquest::changes_from(std::uint64_t first) const {
    const std::size_t left =
        std::min<std::uint64_t>(changed_.size(), changes_end_ - (first > changes_end_ ? 0 : first));
    if (left == 0) return {};
    const std::size_t count = std::min(left, changes_per_reply);
    const auto begin = changed_.end() - static_cast<std::ptrdiff_t>(left);
    return {.outcome = {.fate = Fate::approved},
            .changed = {begin, begin + static_cast<std::ptrdiff_t>(count)},
            .changes_end = changes_end_ - left + count};
}

// Without its record, every shard must speak, and the one that knows most of it is its own.
Reply Inquest::ask_any_shard(const Question& question) {
    const auto found = searches_.find(question.id);
    if (found != searches_.end() && found->second.record)
        return ask_by_account(question, found->second.record->account);
    std::vector<Reply> replies;
    std::vector<Trail> trails;
    for (std::uint32_t shard = 0; shard < settings_.topology.founding_shards(); ++shard)
        trails.push_back({shard});
    for (std::size_t next = 0; next < trails.size(); ++next) {
        const auto number = number_of(trails[next]);
        if (!number) return {};
        replies.push_back(ask(question, *number));
        for (Trail& further : shards_.at(*number).pass.aftermath.custody().beyond(trails[next])) {
            if (std::ranges::count(trails, further) == 0) trails.push_back(std::move(further));
        }
    }
    Reply best = std::ranges::max(replies, {}, [](const Reply& reply) {
        const Outcome& outcome = reply.outcome;
        return std::tuple(!reply.trades.empty(), outcome.resting > 0, outcome.fate == Fate::unknown,
                          outcome.fate != Fate::absent);
    });
    if (trails.size() == settings_.topology.founding_shards()) return best;
    // Each trail that its account was on knows a part of it.
    for (const auto& [number, shard] : shards_) {
        const Token& token =
            best.outcome.fate == Fate::approved ? best.outcome.answer.token : question.token;
        if (const auto account = shard.pass.aftermath.account_of(token))
            return ask_by_account(question, *account);
    }
    return best;
}

Inquest::Shard& Inquest::shard_at(std::uint32_t number) {
    if (const auto found = shards_.find(number); found != shards_.end()) return found->second;
    Pass pass = open_pass(
        number, {archive::about_life(incarnation_), archive::about_retirements(),
                 archive::about_moves(), archive::about_joinings(gateway_of(incarnation_))});
    return shards_.emplace(number, Shard{std::move(pass), Salvage(incarnation_)}).first->second;
}

Reply Inquest::ask(const Question& question, std::uint32_t number) {
    Shard& shard = shard_at(number);
    const bool has_token = question.token.incarnation == incarnation_;
    if (has_token && question.sender.empty()) {
        if (auto reply = follow(question, shard)) return std::move(*reply);
    }
    Search* search = search_for(question);
    if (search == nullptr) return {};
    search->shards.set(number);
    search->vouched = search->vouched || (question.vouched && !question.with_trades);
    if (question.with_amends && !std::exchange(search->with_amends, true)) {
        // Earlier scans sifted the amends out.
        search->next = 1;
        search->scanned.sealed.reset();
    }
    if (question.with_amends && has_token) amends_.try_emplace(question.token.serial);
    if (search->needs_scan()) unfinished_.insert(question.id);
    Reply reply = reply_from(*search, question, number);
    std::list<OrderId>& own = by_asker_[search->asker];
    if (reply.outcome.fate != Fate::unknown) own.splice(own.begin(), own, search->place);
    return reply;
}

Inquest::Search* Inquest::search_for(const Question& question) {
    if (const auto found = searches_.find(question.id); found != searches_.end())
        return &found->second;
    std::list<OrderId>& own = by_asker_[question.asker];
    while (!ids_.take(question.asker)) {
        if (own.empty()) return nullptr;
        if (searches_.at(own.front()).needs_scan()) {
            own.splice(own.end(), own, own.begin());
            return nullptr;
        }
        drop_search(own.front());
    }
    return &(searches_[question.id] = {.asker = question.asker,
                                       .place = own.insert(own.end(), question.id)});
}

// A fate never changes, so it can be found again.
void Inquest::drop_search(const OrderId& id) {
    const auto dropped = searches_.extract(id);
    const Search& search = dropped.mapped();
    if (search.record && search.record->kind == records::Kind::approval) {
        const std::uint64_t serial = search.record->token.serial;
        approvals_.erase(serial);
        if (search.record->replaces == 0) amends_.erase(serial);
    }
    unfinished_.erase(id);
    ids_.give_back(search.asker);
    by_asker_.at(search.asker).erase(search.place);
}

std::optional<Reply> Inquest::follow(const Question& question, Shard& shard) {
    const Aftermath& aftermath = shard.pass.aftermath;
    const bool lacks_list = !aftermath.has_every_trade() && !aftermath.sealed();
    if ((lacks_list && question.rested) || (question.vouched && question.with_trades))
        return follow_without_list(question, shard);
    if (!question.with_trades || question.with_amends) return std::nullopt;
    if (!shard.pass.sealed() || !shard.knows(trades_of(question))) return Reply{};
    if (!aftermath.has_reclaimed(question.token.serial, question.account)) return std::nullopt;
    return trading_in(aftermath, question);
}

Reply Inquest::reply_from(const Search& search, const Question& question, std::uint32_t number) {
    const Pass& shard = shards_.at(number).pass;
    const Salvage& salvage = shards_.at(number).salvage;
    const bool has_token = question.token.incarnation == incarnation_;
    const bool has_every_trade = shard.aftermath.has_every_trade();
    const DropEvent* listed = shard.aftermath.unsaved(question.id);
    std::optional<records::Record> record = search.record;
    const Token token = record      ? record->token
                        : has_token ? question.token
                                    : salvage.token_of(question.id);
    if (listed == nullptr) listed = shard.aftermath.nameless(token);
    if (!record && listed == nullptr && !has_token && !salvage.names_all(shard.aftermath))
        return {};
    if (!record && listed != nullptr) record = approval_of(*listed);
    // An exchange knows only the account's place.
    const AccountId account =
        search.record ? question.account : without_generation(question.account);
    if (record && question.account != any_account && record->account != account) return {};
    if (has_token && record && record->reason == Reason::none &&
        record->token.serial != question.token.serial)
        return {};
    if (!question.sender.empty()) {
        if (record ? unpack_labels(record->labels).client != question.sender : lost_) return {};
        if (question.vouched && question.with_trades) {
            return record && token == question.token
                       ? follow_without_list(question, shards_.at(number))
                       : Reply{};
        }
    }
    const bool is_deleted =
        !record && has_token && lost_ && search.scanned.sealed[number] && shard.reclaimed();
    if (is_deleted) record = records::Record{.token = question.token};
    if (record && record->reason == Reason::none && shard.sealed()) {
        const std::uint64_t serial = record->token.serial;
        const std::uint64_t last = question.with_amends ? UINT64_MAX : serial;
        const std::uint64_t first = question.earlier.empty() ? serial : question.earlier.front();
        if (!shards_.at(number).knows(archive::about_serials(incarnation_, first, last))) return {};
    }
    const bool reclaimed = is_reclaimed(shard, record ? record->instrument : question.instrument);
    const Fate fate =
        is_deleted ? Fate::approved : fate_of(search, listed != nullptr, reclaimed, number);
    if (fate == Fate::unknown) return {};

    Reply reply{{.fate = fate, .reclaimed = reclaimed}};
    if (record) {
        reply.outcome.answer = answer_of(*record);
        reply.terms = {record->account, record->instrument, record->quantity, record->side,
                       record->short_sale};
    }
    if (fate != Fate::approved) return reply;
    if (!has_every_trade && !question.with_trades) reply.outcome.reclaimed = false;
    if (reply.outcome.reclaimed) shard.aftermath.add_trading(reply.outcome);
    if (reply.outcome.reclaimed && question.with_trades)
        shard.aftermath.list_trades(question, reply);
    if (!question.with_amends) return reply;
    if (!search.scanned.sealed[number] || !reply.outcome.reclaimed) return {};
    reply.amends = amends_of(reply.outcome.answer.token.serial, shard.aftermath);
    return reply;
}

// The seal is among the missing entries, or is still to come. What there is to read holds either
// way.
Reply Inquest::follow_without_list(const Question& question, Shard& shard) {
    const Aftermath& aftermath = shard.pass.aftermath;
    const std::uint64_t serial = question.token.serial;
    if (!shard.pass.caught_up || !shard.knows(trades_of(question)) ||
        !aftermath.may_be_of(serial, question.account))
        return {};
    Reply reply = trading_in(aftermath, question);
    reply.outcome.resting = aftermath.is_released(serial) ? 0 : question.rested.value_or(0);
    return reply;
}

Inquest::Pass Inquest::open_pass(std::uint32_t number, journal::Sieve sieve) const {
    journal::condense(sieve, serial_ranges_max);
    return {Aftermath(incarnation_, settings_.topology.founding_exchanges()), sieve,
            open_trail(open_, trail_of(number), sieve)};
}

bool Inquest::Shard::knows(const journal::Mark& trades) {
    if (!pass.reader->has_sifted() || journal::covers(pass.sieve, trades)) return true;
    if (!wider) wanted.push_back(trades);
    return false;
}

Result<std::size_t> Inquest::Pass::advance(Instant now, std::size_t entries_max) {
    std::size_t read = 0;
    for (; read < entries_max; ++read) {
        const auto entry = reader->next();
        if (reader->losses() > losses) aftermath.note_loss();
        losses = reader->losses();
        if (!entry) break;
        if (auto applied = aftermath.apply(entry->bytes); !applied) {
            return tl::unexpected(applied.error());
        }
    }
    reader->on_tick(now);
    caught_up = caught_up || reader->at_end();
    return read;
}

Result<std::size_t> Inquest::advance(Instant now, std::uint32_t number, std::size_t entries_max) {
    Shard& shard = shards_.at(number);
    if (!shard.wanted.empty()) {
        shard.wanted.insert(shard.wanted.end(), shard.pass.sieve.begin(), shard.pass.sieve.end());
        shard.wider = open_pass(number, std::exchange(shard.wanted, {}));
    }
    auto read = shard.salvage.on_tick(now, shard.pass.aftermath, open_, entries_max).and_then([&] {
        return shard.pass.advance(now, entries_max);
    });
    for (const std::uint64_t serial : shard.pass.aftermath.take_changed()) {
        changed_.push_back(serial), ++changes_end_;
        if (changed_.size() > changes_kept) changed_.pop_front();
    }
    if (!read || !shard.wider) return read;
    const auto more = shard.wider->advance(now, entries_max);
    shard.wider->aftermath.take_changed();
    const bool awaits_no_seal = shard.wider->caught_up &&
                                (!shard.wider->aftermath.has_every_trade() || !shard.pass.sealed());
    if (more && (awaits_no_seal || (shard.wider->sealed() &&
                                    (shard.wider->reclaimed() || !shard.pass.reclaimed())))) {
        shard.pass = std::move(*shard.wider);
        shard.wider.reset();
    }
    return more.map([&](std::size_t count) { return *read + count; });
}

bool Inquest::is_reclaimed(const Pass& pass, std::optional<InstrumentId> instrument) const {
    if (!instrument || !pass.caught_up) return pass.reclaimed();
    const auto exchange = exchange_of_ ? exchange_of_(*instrument) : std::nullopt;
    return pass.aftermath.reclaimed(*instrument) ||
           (exchange && pass.aftermath.has_closed(*exchange));
}

// `listed` says that an exchange got the order, although the journal did not say that it would.
Fate Inquest::fate_of(const Search& search, bool listed, bool reclaimed,
                      std::uint32_t shard) const {
    if (search.record && search.decided) {
        return search.record->reason == Reason::none ? Fate::approved : Fate::denied;
    }
    const bool complete = search.scanned.sealed[shard] && reclaimed;
    if (!search.record && !listed) {
        return (complete || search.scanned.vouched) && !lost_ ? Fate::absent : Fate::unknown;
    }
    if (!complete) return Fate::unknown;
    const Aftermath& aftermath = shards_.at(shard).pass.aftermath;
    if (listed || aftermath.has_traded(search.record->token.serial)) return Fate::approved;
    return aftermath.has_every_trade() ? Fate::unsent : Fate::unknown;
}

std::vector<Amendment> Inquest::amends_of(std::uint64_t serial, const Aftermath& aftermath) const {
    // An amend has a higher serial than what it replaces, so this visits each after that one.
    std::map<std::uint64_t, records::Record> family{{serial, {}}};
    for (const auto& [replaced, ignored] : family) {
        if (const auto saved = amends_.find(replaced); saved != amends_.end()) {
            family.insert(saved->second.begin(), saved->second.end());
        }
        for (const records::Record& unsaved : aftermath.unsaved_amends_of(replaced)) {
            family.emplace(unsaved.token.serial, unsaved);
        }
    }
    auto last = family.rbegin();
    while (last->first != serial && !aftermath.has_traded(last->first)) ++last;
    std::vector<Amendment> amends;
    for (std::uint64_t at = last->first; at != serial; at = family.at(at).replaces) {
        const records::Record& amend = family.at(at);
        amends.push_back({order_id_of(amend), amend.token, amend.quantity,
                          amend.is_market ? market_price : amend.price, amend.handling,
                          aftermath.has_traded(at)});
    }
    std::reverse(amends.begin(), amends.end());
    return amends;
}

bool Inquest::Search::needs_scan() const {
    if ((shards & ~scanned.sealed).none()) return false;
    if (!record) return !scanned.vouched;
    return !decided || (with_amends && record->reason == Reason::none);
}

bool Inquest::on_message(Instant now, NodeId from, Frame frame) {
    for (auto& [number, shard] : shards_) {
        if (shard.pass.reader->on_message(now, from, frame)) return true;
        if (shard.salvage.on_message(now, from, frame)) return true;
        if (shard.wider && shard.wider->reader->on_message(now, from, frame)) return true;
    }
    return scan_ && scan_->on_message(now, from, frame);
}

Result<std::size_t> Inquest::on_tick(Instant now, std::size_t entries_max) {
    std::size_t read = 0;
    for (auto& [number, shard] : shards_) {
        auto count = advance(now, number, entries_max);
        if (!count) return count;
        read += *count;
    }
    if (!scan_ && now >= scan_due_) start_scan(now);
    if (!scan_) return read;
    scan_->on_tick(now);
    return continue_scan(entries_max).map([&](std::size_t more) { return read + more; });
}

void Inquest::start_scan(Instant now) {
    scan_due_ = now + scan_every;
    Shards sealed;
    for (const auto& [number, shard] : shards_) sealed[number] = shard.pass.sealed();
    journal::Sieve sieve{archive::about_voidings(incarnation_)};
    std::optional<journal::Index> first;
    std::erase_if(unfinished_,
                  [this](const OrderId& id) { return !searches_.at(id).needs_scan(); });
    for (const OrderId& id : unfinished_) {
        Search& search = searches_.at(id);
        search.scanning = {search.vouched, sealed, search.with_amends};
        sieve.push_back(archive::about_order(id));
        if (search.with_amends) sieve.push_back(archive::about_amends(incarnation_));
        first = std::min(first.value_or(search.next), search.next);
    }
    if (!first) return;
    scan_ = open_(journal::journal_of(incarnation_), *first, std::move(sieve));
    scan_next_ = *first;
}

Result<std::size_t> Inquest::continue_scan(std::size_t entries_max) {
    std::size_t read = 0;
    for (; read < entries_max; ++read) {
        const auto entry = scan_->next();
        if (!entry) break;
        const auto found = records::read_entry(entry->bytes);
        if (!found) return tl::unexpected(found.error());
        decided_serial_ = records::read_header(entry->bytes)->last_serial;
        for (const records::Record& record : *found) note(record);
        scan_next_ = entry->index + 1;
    }
    lost_ = lost_ || scan_->losses() != 0;
    if (scan_->at_end()) end_scan();
    return read;
}

void Inquest::end_scan() {
    scan_.reset();
    for (const OrderId& id : unfinished_) {
        Search& search = searches_.at(id);
        if (!search.scanning) continue;
        const Proof proof = *search.scanning;
        search.scanning.reset();
        if (proof.with_amends != search.with_amends) continue;
        search.scanned = proof;
        search.next = std::max(search.next, scan_next_);
        if (search.record && search.record->token.serial <= decided_serial_) search.decided = true;
    }
}

void Inquest::note(const records::Record& record) {
    if (record.token.incarnation != incarnation_ || record.kind >= records::Kind::report) return;
    if (record.is_of_spent_id()) return;
    const std::uint64_t serial = record.token.serial;
    if (record.kind == records::Kind::voided) {
        const auto approval = approvals_.find(serial);
        if (approval == approvals_.end()) return;
        Search& search = searches_.at(approval->second);
        search.record->reason = Reason::deadline_passed;
        search.decided = true;
        return;
    }
    const bool approves = record.kind == records::Kind::approval;
    if (approves && amends_.contains(record.replaces)) {
        amends_[record.replaces].emplace(serial, record);
        amends_.try_emplace(serial);
    }
    const auto found = searches_.find(order_id_of(record));
    if (found == searches_.end() || !found->second.scanning || found->second.record) return;
    found->second.record = record;
    // Under a stricter setting it waits for the scan's end, because the headers of release 0.1
    // run ahead of its voidings.
    found->second.decided =
        !approves || (settings_.answer_when == AnswerWhen::recorded && serial <= decided_serial_);
    if (!approves) return;
    approvals_[serial] = found->first;
    amends_.try_emplace(serial);
}

}  // namespace headroom::lookup
