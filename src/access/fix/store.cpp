#include "fix/store.h"

namespace headroom::fix {
namespace {

// A journal that is not rewritten holds on to the keepers' old segments, whatever else is in them.
// An idle session's clock is saved only then, so a reboot sets it back by no more.
constexpr Duration rewritten_every = std::chrono::minutes(15);
// A successor reads up to so much more than it needs to.
constexpr SessionLog::Position growth_before_rewrite_min = 24 << 20;
// And twice what else was appended in that turn, so that it ends under any load.
constexpr SessionLog::Position rewritten_per_turn = 4 << 10;
// A rewrite keeps no more than this ahead of the keepers, as new orders' tickets queue behind it.
constexpr SessionLog::Position rewrite_unsaved_max = 128 << 10;
constexpr std::size_t moved_per_turn = 16;
constexpr std::size_t open_max = 2'000'000;
constexpr std::size_t refused_names_per_ticket_max = 64;
constexpr std::size_t name_spans_max = 16'000'000;
// More than a holder can give out beyond what it has saved.
constexpr std::uint64_t ids_skipped = 1ULL << 32;

}  // namespace

Result<std::unique_ptr<Store>> Store::open(const SessionName& name,
                                           std::unique_ptr<SessionJournal> journal,
                                           const std::optional<Beginning>& beginning, Moment moment,
                                           Annals::Options annals,
                                           const std::vector<Notebook::Name>& used) {
    std::vector<Buffer> entries = journal->take_earlier();
    const bool follows_loss = journal->follows_accepted_loss();
    std::unique_ptr<Store> store(new Store(std::move(journal), std::move(annals)));
    BatchReader reader([&](Kind kind, Bytes record) { store->replay(kind, record); });
    for (Buffer& entry : entries) {
        if (auto taken = reader.take(std::exchange(entry, {})); !taken) {
            return tl::unexpected(taken.error());
        }
    }
    store->was_taken_over_ = store->owner_.has_value();
    if (store->owner_) {
        if (!name.client.empty() && store->owner_->client != name.client) {
            return failure("its journal is {}'s too; rename one of them", store->owner_->client);
        }
        store->start_clock(moment);
    } else if (!beginning) {
        return failure("its own gateway has not begun it");
    } else if (auto begun = store->begin(*beginning, moment); !begun) {
        return tl::unexpected(begun.error());
    }
    if (follows_loss) {
        store->doubted_.give_up();
        store->numbers_.unsure = 1;
        store->numbers_.loss_ns = store->counters_.clock_ns;
        for (const Notebook::Name& each : used) {
            if (each.stamp >= store->counters_.exec_id)
                store->names_.forget(each.span, store->counters_.clock_ns + memory.count());
        }
    }
    store->resume(name, moment);
    if (follows_loss && store->was_taken_over_) store->outbox_.skip_lost_numbers();
    store->may_be_wholly_lost_ = follows_loss && !store->was_taken_over_;
    return store;
}

Result<> Store::begin(const Beginning& beginning, Moment moment) {
    const auto read = read_old_file(beginning.old_file,
                                    [this](Kind kind, Bytes record) { replay(kind, record); });
    if (!read) return tl::unexpected(read.error());
    old_file_ = *read;
    start_clock(moment);
    if (old_file_ != OldFile::absent || !beginning.has_lost_no_file) {
        numbers_.unsure = 1;
        numbers_.loss_ns = counters_.clock_ns;
    }
    return {};
}

void Store::replay(Kind kind, Bytes record) {
    if (kind == Kind::numbers) {
        numbers_ = wire::decode<Numbers>(record).value_or(numbers_);
    } else if (kind == Kind::short_numbers) {
        if (const auto old = wire::decode<NumbersOf<std::int32_t>>(record)) {
            numbers_ = {old->next_outgoing, old->next_incoming, 0, old->unsure, old->loss_ns};
        }
    } else if (kind == Kind::counters) {
        counters_ = wire::decode<Counters>(record).value_or(counters_);
    } else if (kind == Kind::names) {
        names_.replay(record);
    } else if (kind == Kind::names_ahead || kind == Kind::doubted_names) {
        doubted_.replay(kind, record);
    } else if (kind == Kind::holder) {
        holder_ = wire::decode<Holder>(record).value_or(holder_);
    } else if (kind == Kind::owner) {
        owner_ = wire::decode<Owner>(record).value_or(Owner{});
    } else if (replay_ticket(kind, record, replayed_) == nullptr) {
        outbox_.replay(kind, record);
    }
}

void Store::resume(const SessionName& name, Moment moment) {
    owner_ = {owner_ ? owner_->client : name.client};
    // The wall clock keeps them clear of the ids of a session that is forgotten.
    const std::uint64_t skipped = was_taken_over_ ? ids_skipped : 0;
    const std::uint64_t last = replayed_.empty() ? 0 : replayed_.rbegin()->first;
    const std::uint64_t wall_ns = moment.wall_ns;
    if (was_taken_over_) inherited_exec_id_ = counters_.exec_id;
    counters_.order_id = std::max({counters_.order_id + skipped, last, wall_ns / 1000});
    counters_.exec_id = std::max(counters_.exec_id + skipped, wall_ns);
    outbox_.next_outgoing = numbers_.next_outgoing;
    outbox_.next_incoming = numbers_.next_incoming;
    outbox_.resume(moment.wall_ns);
    annals_.set_owner(wire::encode(*owner_));
    doubted_.resume([this](std::uint64_t number) {
        const auto ticket = replayed_.find(number);
        return ticket != replayed_.end() && ticket->second.origin != Origin::doubt;
    });
    for (auto& [number, ticket] : std::exchange(replayed_, {})) {
        if (ticket.closed() && expired(ticket.changed_ns)) continue;
        Ticket& added = tickets_.add(std::move(ticket));
        if (added.closed()) closed_.push_back({&added, number});
    }
    outbox_.reserve();
    rewrite_at_ns_ = counters_.clock_ns + rewritten_every.count();
    begin_rewrite();
    // A journal's first batch has all, as the file is never read again.
    while (!was_taken_over_ && !rewrite_->ended) rewrite_next();
}

void Store::start_clock(Moment moment) {
    const std::int64_t elapsed_ns = nanos(moment.now);
    if (counters_.clock_ns == 0) {
        // Either the last stamp or the wall clock may be ahead, so it starts from the earlier. A
        // stamp of zero stands for never, and must be long past.
        std::int64_t last_ns = numbers_.loss_ns;
        for (const auto& [number, ticket] : replayed_)
            last_ns = std::max(last_ns, ticket.changed_ns);
        counters_.clock_ns = std::max(std::min(last_ns, moment.wall_ns), 2 * memory.count());
        numbers_.loss_ns = std::min(numbers_.loss_ns, counters_.clock_ns);
        for (auto& [number, ticket] : replayed_) {
            ticket.changed_ns = std::min(ticket.changed_ns, counters_.clock_ns);
        }
    }
    counters_.clock_offset_ns = counters_.clock_ns - elapsed_ns;
}

bool Store::is_full() const {
    return tickets_.size() >= open_max || names_.size() >= name_spans_max;
}

Ticket* Store::find(std::uint64_t number) {
    Ticket* ticket = tickets_.find(number);
    return ticket != nullptr || number == 0 ? ticket : recall(annals_.find(number));
}

Ticket* Store::find(const std::string& name) {
    Ticket* ticket = tickets_.find(name);
    if (ticket == nullptr) ticket = recall(annals_.find(name));
    Ticket* meant =
        ticket != nullptr && ticket->stands_for != 0 ? find(ticket->stands_for) : nullptr;
    return meant != nullptr ? meant : ticket;
}

// So no number of refusals makes a ticket large.
void Store::set_name_aside(Ticket& ticket, const std::string& name) {
    if (ticket.names.size() <= ticket.legs.size() + refused_names_per_ticket_max) return;
    std::erase(ticket.names, name);
    Ticket& stand_in = add_ticket(name);
    stand_in.stands_for = ticket.number;
    stand_in.status = Status::rejected;
    save(stand_in);
}

Ticket& Store::spend_name(const std::string& name, std::string text) {
    Ticket& ticket = add_ticket(name);
    ticket.status = Status::rejected;
    ticket.text = std::move(text);
    save(ticket);
    return ticket;
}

Ticket* Store::recall(Bytes record) {
    if (record.empty()) return nullptr;
    if (Ticket* at_hand = tickets_.find(number_in(record))) return at_hand;
    auto stored = ticket_in(record);
    if (!stored || expired(stored->changed_ns)) return nullptr;
    Ticket& ticket = tickets_.add(std::move(*stored));
    ticket.is_in_annals = true;
    closed_.push_back({&ticket, ticket.number});
    return &ticket;
}

bool Store::can_find(std::uint64_t number) const {
    return annals_.is_ready() || number == 0 || tickets_.find(number) != nullptr;
}

bool Store::can_find(const std::string& name) const {
    if (annals_.is_ready()) return true;
    const Ticket* ticket = tickets_.find(name);
    return ticket != nullptr ? can_find(ticket->stands_for) : !names_.may_have(name);
}

bool Store::may_have_had(const std::string& name) const {
    return names_.may_have_forgotten(NameSpan::of(name)) ||
           (annals_.has_gaps() && names_.may_have(name)) ||
           (may_have_forgotten_any() && names_.may_have_forgotten(NameSpan::of_only(name)));
}

std::vector<Ticket*> Store::tickets_at_hand() {
    std::vector<Ticket*> all;
    for (Ticket& ticket : tickets_.places()) {
        if (ticket.number != 0) all.push_back(&ticket);
    }
    if (!std::ranges::is_sorted(all, {}, &Ticket::number))
        std::ranges::sort(all, {}, &Ticket::number);
    return all;
}

// A closed one may leave before a rewrite comes to it, so its record can't rest on earlier ones.
void Store::save(Ticket& ticket) {
    ticket.changed_ns = counters_.clock_ns;
    append(ticket, ticket.closed());
}

void Store::save_status(Ticket& ticket) {
    log_.append(Kind::status, bytes_of(ticket.number), bytes_of(ticket.status));
}

void Store::append(Ticket& ticket, bool whole) {
    const Bytes record = record_of(ticket, whole, record_);
    log_.append(Kind::ticket, record);
    ticket.logged_to = log_.appended();
    ticket.is_in_annals = false;
    if (!ticket.closed()) return;
    ticket.of_account.unlink();
    ticket.of_instrument.unlink();
    closed_.push_back(
        {&ticket, ticket.number, ticket.logged_to, closed_records_.add(text_in(record))});
}

// True if more are due.
bool Store::move_closed() {
    if (!annals_.is_ready()) return false;
    for (std::size_t count = std::min(moved_per_turn + closed_.size() / 64, 16 * moved_per_turn);
         count > 0; --count, closed_.pop_front()) {
        if (closed_.empty() || closed_.front().logged_to > log_.saved()) return false;
        fetch_ahead(closed_);
        Ticket* ticket = closed_.front().ticket;
        if (ticket->number != closed_.front().number ||
            ticket->logged_to != closed_.front().logged_to)
            continue;
        const Bytes made = bytes_of(closed_.front().record.view);
        if (!ticket->is_in_annals)
            annals_.add(*ticket, made.empty() ? record_of(*ticket, true, record_) : made);
        tickets_.remove(*ticket);
    }
    return true;
}

void Store::on_logon() {
    if (std::exchange(numbers_.unsure, 0) != 0) numbers_.loss_ns = counters_.clock_ns;
}

void Store::on_tick(Instant now) {
    counters_.clock_ns = std::max(counters_.clock_ns, nanos(now) + counters_.clock_offset_ns);
    outbox_.on_tick(now);
}

void Store::append_numbers(bool even_unchanged) {
    numbers_.next_outgoing = outbox_.next_outgoing;
    numbers_.next_incoming = outbox_.next_incoming;
    if (even_unchanged || numbers_ != numbers_logged_) {
        log_.append(Kind::numbers, bytes_of(numbers_logged_ = numbers_));
    }
    if (even_unchanged || counters_.order_id != counters_logged_.order_id ||
        counters_.exec_id != counters_logged_.exec_id) {
        log_.append(Kind::counters, bytes_of(counters_logged_ = counters_));
    }
}

void Store::discard_if_spent() {
    if (is_discarded_ || tickets_.size() != 0 || names_.size() != 0 || !annals_.is_ready() ||
        doubted_.any() || !annals_.is_empty() || log_.saved() != log_.appended())
        return;
    is_discarded_ = true;
    annals_.drop_before(annals_.first_needed());
    log_.drop_before(log_.next_entry());
}

bool Store::flush() {
    if (is_discarded_) return false;
    log_.poll();
    bool has_more = annals_.poll();
    has_more |= move_closed();
    has_more |= outbox_.tidy();
    if (counters_.clock_ns >= rewrite_at_ns_ && !rewrite_) {
        rewrite_at_ns_ = counters_.clock_ns + rewritten_every.count();
        annals_.begin_rewrite();
        is_rewrite_due_ = has_more = true;
    }
    if (!rewrite_ &&
        (log_.appended() >= rewrite_at_ || (is_rewrite_due_ && !annals_.is_rewriting()))) {
        is_rewrite_due_ = annals_.is_rewriting();
        begin_rewrite();
    }
    if (rewrite_) has_more |= continue_rewrite();
    if (log_.can_flush()) {
        append_numbers(false);
        log_.flush();
        log_.poll();
    }
    if (rewrite_ && rewrite_->ended) end_rewrite();
    flushed_to_ = log_.appended();
    return has_more;
}

// The annals may drop only pages whose names this rewrite has as forgotten.
void Store::begin_rewrite() {
    rewrite_ = {.first_entry = log_.next_entry(),
                .began = log_.appended(),
                .first_in_annals = annals_.first_needed()};
    log_.append(Kind::owner, wire::encode(*owner_));
    set_holder(holder_);
    append_numbers(true);
    ahead_.rewrite();
    doubted_.rewrite();
    outbox_.begin_rewrite();
}

bool Store::continue_rewrite() {
    const SessionLog::Position start = log_.appended();
    const bool has_room = start - log_.saved() < rewrite_unsaved_max;
    const SessionLog::Position end =
        start + 2 * (start - flushed_to_) + (has_room ? rewritten_per_turn : 0);
    for (std::size_t steps = (end - start) / 16;
         steps > 0 && !rewrite_->ended && log_.appended() < end; --steps)
        rewrite_next();
    return has_room && !rewrite_->ended;
}

// The names come after the tickets, as they must have each ticket that left before its turn.
void Store::rewrite_next() {
    if (rewrite_->next_ticket < tickets_.places().size()) {
        const Ticket& ticket = tickets_.places()[rewrite_->next_ticket++];
        if (ticket.number != 0 && !ticket.is_in_annals)
            log_.append(Kind::ticket, record_of(ticket, true, record_));
        return;
    }
    rewrite_->next_ticket = SIZE_MAX;
    if (!names_.rewrite(log_, rewrite_->next_span) || !outbox_.rewrite()) return;
    rewrite_->ended = log_.appended();
    rewrite_->last_in_annals = annals_.flush();
}

void Store::end_rewrite() {
    if (*rewrite_->ended > log_.saved() || rewrite_->last_in_annals > annals_.saved()) return;
    log_.drop_before(rewrite_->first_entry);
    annals_.drop_before(rewrite_->first_in_annals);
    const SessionLog::Position bytes = *rewrite_->ended - rewrite_->began;
    rewrite_at_ = *rewrite_->ended + std::max(bytes, growth_before_rewrite_min);
    rewrite_.reset();
}

}  // namespace headroom::fix
