#include "fix/store.h"

namespace headroom::fix {
namespace {

// A journal that is not rewritten holds on to the keepers' old segments, whatever else is in them.
// An idle session's clock is saved only then, so a reboot sets it back by no more.
constexpr Duration rewritten_every = std::chrono::minutes(15);
constexpr SessionLog::Position growth_before_rewrite_min = 16 << 20;
constexpr std::size_t rewritten_per_turn = 32;
// A rewrite keeps no more than this ahead of the keepers, as new orders' tickets queue behind it.
constexpr SessionLog::Position rewrite_unsaved_max = 256 << 10;
// More than a holder can give out beyond what it has saved.
constexpr std::uint64_t ids_skipped = 1ULL << 32;

}  // namespace

Result<std::unique_ptr<Store>> Store::open(const SessionName& name,
                                           std::unique_ptr<SessionJournal> journal,
                                           const std::optional<Beginning>& beginning,
                                           Moment moment) {
    std::vector<Buffer> entries = journal->take_earlier();
    std::unique_ptr<Store> store(new Store(std::move(journal)));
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
    store->resume(name, moment);
    return store;
}

Result<> Store::begin(const Beginning& beginning, Moment moment) {
    const auto read = read_old_file(beginning.old_file,
                                    [this](Kind kind, Bytes record) { replay(kind, record); });
    if (!read) return tl::unexpected(read.error());
    old_file_ = *read;
    numbers_.may_lack_requests = 0;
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
    } else if (kind == Kind::counters) {
        counters_ = wire::decode<Counters>(record).value_or(counters_);
    } else if (kind == Kind::owner) {
        owner_ = wire::decode<Owner>(record).value_or(Owner{});
    } else if (replay_ticket(kind, record, tickets_) == nullptr) {
        outbox_.replay(kind, record);
    }
}

void Store::resume(const SessionName& name, Moment moment) {
    owner_ = {owner_ ? owner_->client : name.client, moment.boot};
    // The wall clock keeps them clear of the ids of a session that is forgotten.
    const std::uint64_t skipped = was_taken_over_ ? ids_skipped : 0;
    const std::uint64_t last = tickets_.empty() ? 0 : tickets_.rbegin()->first;
    const std::uint64_t wall_ns = moment.wall_ns;
    counters_.order_id = std::max({counters_.order_id + skipped, last, wall_ns / 1000});
    counters_.exec_id = std::max(counters_.exec_id + skipped, wall_ns);
    outbox_.next_outgoing = numbers_.next_outgoing;
    outbox_.next_incoming = numbers_.next_incoming;
    outbox_.resume(was_taken_over_);
    std::erase_if(tickets_, [&](const auto& entry) {
        return entry.second.closed() && expired(entry.second.changed_ns);
    });
    for (const auto& [number, ticket] : tickets_) {
        for (const std::string& each : ticket.names) names_[each] = number;
        file_under_state(ticket);
    }
    std::ranges::sort(closed_);
    outbox_.reserve();
    begin_rewrite();
    // A journal's first batch has all, as the file is never read again.
    if (!was_taken_over_) continue_rewrite(SIZE_MAX);
}

void Store::start_clock(Moment moment) {
    const std::int64_t elapsed_ns = nanos(moment.now);
    if (counters_.clock_ns == 0) {
        // Either the last stamp or the wall clock may be ahead, so it starts from the earlier. A
        // stamp of zero stands for never, and must be long past.
        std::int64_t last_ns = numbers_.loss_ns;
        for (const auto& [number, ticket] : tickets_)
            last_ns = std::max(last_ns, ticket.changed_ns);
        counters_.clock_ns = std::max(std::min(last_ns, moment.wall_ns), 2 * memory.count());
        numbers_.loss_ns = std::min(numbers_.loss_ns, counters_.clock_ns);
        for (auto& [number, ticket] : tickets_) {
            ticket.changed_ns = std::min(ticket.changed_ns, counters_.clock_ns);
        }
    } else if (owner_ && moment.boot != 0 && owner_->boot == moment.boot) {
        counters_.clock_ns = std::max(counters_.clock_ns, elapsed_ns + counters_.clock_offset_ns);
    }
    counters_.clock_offset_ns = counters_.clock_ns - elapsed_ns;
}

Ticket& Store::add_ticket() {
    const std::uint64_t number = ++counters_.order_id;
    return tickets_.emplace_hint(tickets_.end(), number, Ticket{.number = number})->second;
}

void Store::add_name(Ticket& ticket, const std::string& name) {
    ticket.names.push_back(name);
    names_[name] = ticket.number;
}

Ticket* Store::find(std::uint64_t number) {
    const auto found = tickets_.find(number);
    return found == tickets_.end() ? nullptr : &found->second;
}

Ticket* Store::find(const std::string& name) {
    const auto found = names_.find(name);
    return found == names_.end() ? nullptr : find(found->second);
}

void Store::file_under_state(const Ticket& ticket) {
    if (ticket.closed()) {
        closed_.emplace_back(ticket.changed_ns, ticket.number);
        open_.erase(ticket.number);
    } else {
        open_.insert(open_.end(), ticket.number);
    }
}

void Store::save(Ticket& ticket) {
    ticket.changed_ns = counters_.clock_ns;
    file_under_state(ticket);
    append_change(log_, ticket);
}

void Store::on_logon() {
    if (std::exchange(numbers_.unsure, 0) != 0) numbers_.loss_ns = counters_.clock_ns;
}

void Store::on_tick(Instant now) {
    counters_.clock_ns = std::max(counters_.clock_ns, nanos(now) + counters_.clock_offset_ns);
    constexpr int tickets_max = 512;
    for (int count = 0; count < tickets_max && !closed_.empty(); ++count, closed_.pop_front()) {
        const auto [saved_ns, number] = closed_.front();
        if (!expired(saved_ns)) return;
        const Ticket* ticket = find(number);
        if (ticket == nullptr || !expired(ticket->changed_ns)) continue;
        for (const std::string& name : ticket->names) {
            if (find(name) == ticket) names_.erase(name);  // A later order may have it by now.
        }
        open_.erase(number);
        tickets_.erase(number);
    }
}

void Store::append_numbers(bool even_unchanged) {
    numbers_.next_outgoing = outbox_.next_outgoing;
    numbers_.next_incoming = outbox_.next_incoming;
    if (even_unchanged || numbers_ != numbers_logged_) {
        log_.append(Kind::numbers, numbers_logged_ = numbers_);
    }
    if (even_unchanged || counters_.order_id != counters_logged_.order_id ||
        counters_.exec_id != counters_logged_.exec_id) {
        log_.append(Kind::counters, counters_logged_ = counters_);
    }
}

void Store::discard_if_spent() {
    if (is_discarded_ || !tickets_.empty() || log_.saved() != log_.appended()) return;
    is_discarded_ = true;
    log_.drop_before(log_.next_entry());
}

bool Store::flush() {
    if (is_discarded_) return false;
    log_.poll();
    if (!rewrite_ && (log_.appended() >= rewrite_at_ || counters_.clock_ns >= rewrite_at_ns_)) {
        begin_rewrite();
    }
    const bool rewrites =
        rewrite_ && !rewrite_->ended && log_.appended() - log_.saved() < rewrite_unsaved_max;
    if (rewrites) continue_rewrite(rewritten_per_turn);
    append_numbers(false);
    log_.flush();
    log_.poll();
    if (rewrite_ && rewrite_->ended && *rewrite_->ended <= log_.saved()) {
        log_.drop_before(rewrite_->first_entry);
        const SessionLog::Position bytes = *rewrite_->ended - rewrite_->began;
        rewrite_at_ = *rewrite_->ended + std::max(bytes, growth_before_rewrite_min);
        rewrite_at_ns_ = counters_.clock_ns + rewritten_every.count();
        rewrite_.reset();
    }
    return rewrites;
}

void Store::begin_rewrite() {
    rewrite_ = {.first_entry = log_.next_entry(), .began = log_.appended()};
    log_.append(Kind::owner, *owner_);
    append_numbers(true);
    outbox_.begin_rewrite();
}

void Store::continue_rewrite(std::size_t count) {
    auto next = tickets_.lower_bound(rewrite_->next_ticket);
    for (; next != tickets_.end() && count > 0; ++next, --count) {
        save_whole(next->second);
        rewrite_->next_ticket = next->first + 1;
    }
    if (count > 0 && outbox_.rewrite(count)) rewrite_->ended = log_.appended();
}

}  // namespace headroom::fix
