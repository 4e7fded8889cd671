#include "fix/store.h"

namespace headroom::fix {
namespace {

// An idle session's clock is saved this often, so a reboot sets it back by no more.
constexpr Duration clock_saved_every = std::chrono::minutes(10);

std::optional<Ticket> decode_ticket(Bytes record) {
    if (auto ticket = wire::decode<Ticket>(record)) return ticket;
    // Earlier versions end before some fields, which are then zero or empty.
    Buffer lengthened(record.begin(), record.end());
    lengthened.resize(record.size() + sizeof(Ticket));
    Bytes rest = lengthened;
    Ticket ticket;
    if (!wire::take(rest, ticket) || rest.size() > sizeof(Ticket)) return std::nullopt;
    return ticket;
}

}  // namespace

template <class Record>
std::size_t Store::append(Kind kind, const Record& record) {
    scratch_.clear();
    wire::put(scratch_, kind);
    wire::put(scratch_, record);
    return log_->append(scratch_);
}

Result<std::unique_ptr<Store>> Store::open(const LogPaths& paths, bool witnesses_whole,
                                           Moment moment) {
    auto store = std::make_unique<Store>();
    std::deque<Message> messages;
    std::error_code error;
    const Result<bool> whole =
        std::filesystem::exists(paths.log, error)
            ? MappedLog::read(paths, [&](Bytes record) { store->replay(record, messages); })
            : witnesses_whole && !std::filesystem::exists(paths.witness, error);
    if (!whole) return tl::unexpected(whole.error());
    store->start_clock(moment, *whole);
    Counters& counters = store->counters_;
    if (!*whole) store->numbers_.unsure = 1, store->numbers_.loss_ns = counters.clock_ns;
    // Only if the file has lost the last ids does it take the wall clock to stay clear of them.
    const std::uint64_t last = store->tickets_.empty() ? 0 : store->tickets_.rbegin()->first;
    const std::uint64_t wall_ns = moment.wall_ns;
    counters.order_id = std::max({counters.order_id, last, wall_ns / 1000});
    counters.exec_id = std::max(counters.exec_id, wall_ns);
    auto log = MappedLog::create(paths);
    if (!log) return tl::unexpected(log.error());
    store->log_ = std::move(*log);
    store->next_outgoing = store->numbers_.next_outgoing;
    store->next_incoming = store->numbers_.next_incoming;
    for (const Message& message : messages) store->keep(message.sequence, message.text);
    std::erase_if(store->tickets_, [&](const auto& entry) {
        return entry.second.closed() && store->expired(entry.second.changed_ns);
    });
    for (const auto& [number, ticket] : store->tickets_) {
        for (const std::string& name : ticket.names) store->names_[name] = number;
        if (ticket.closed()) store->closed_.push_back(number);
        store->append(Kind::ticket, ticket);
    }
    if (!store->commit()) return failure("{}: the disk is full", paths.log.string());
    return store->log_->install().map([&] { return std::move(store); });
}

Result<std::optional<Ticket>> Store::look_up(const std::filesystem::path& log,
                                             const std::string& name) {
    std::optional<Ticket> found;
    const auto visit = [&](Bytes record) {
        Kind kind{};
        if (!wire::take(record, kind) || kind != Kind::ticket) return;
        auto ticket = decode_ticket(record);
        if (ticket && std::ranges::count(ticket->names, name) != 0) found = std::move(ticket);
    };
    return MappedLog::read({log, {}}, visit).map([&](bool) { return std::move(found); });
}

void Store::start_clock(Moment moment, bool same_boot) {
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
    } else if (same_boot) {
        counters_.clock_ns = std::max(counters_.clock_ns, elapsed_ns + counters_.clock_offset_ns);
    }
    counters_.clock_offset_ns = counters_.clock_ns - elapsed_ns;
}

void Store::replay(Bytes record, std::deque<Message>& messages) {
    Kind kind{};
    if (!wire::take(record, kind)) return;
    if (kind == Kind::numbers) {
        numbers_ = wire::decode<Numbers>(record).value_or(numbers_);
    } else if (kind == Kind::counters) {
        counters_ = wire::decode<Counters>(record).value_or(counters_);
    } else if (kind == Kind::reset) {
        messages.clear();
    } else if (kind == Kind::message) {
        if (auto message = wire::decode<Message>(record)) messages.push_back(std::move(*message));
        if (messages.size() > messages_max) messages.pop_front();
    } else if (auto ticket = decode_ticket(record)) {
        const std::uint64_t number = ticket->number;
        tickets_[number] = std::move(*ticket);
    }
}

void Store::keep(int sequence, const std::string& text) {
    messages_.emplace_back(sequence, append(Kind::message, Message{sequence, text}));
    if (messages_.size() > messages_max) messages_.pop_front();
}

std::optional<Store::Message> Store::first_kept_from(int sequence) const {
    const auto at = std::ranges::lower_bound(messages_, std::pair(sequence, std::size_t{}));
    if (at == messages_.end()) return std::nullopt;
    Bytes record = log_->at(at->second);
    Kind kind{};
    return wire::take(record, kind) ? wire::decode<Message>(record) : std::nullopt;
}

void Store::reset() {
    Numbering::reset();
    numbers_.trusted_from = 0;
    messages_.clear();
    append(Kind::reset, std::uint8_t{});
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

void Store::save(Ticket& ticket) {
    ticket.changed_ns = counters_.clock_ns;
    if (ticket.closed()) closed_.push_back(ticket.number);
    append(Kind::ticket, ticket);
}

void Store::on_tick(Instant now) {
    counters_.clock_ns = std::max(counters_.clock_ns, nanos(now) + counters_.clock_offset_ns);
    constexpr int tickets_max = 512;
    for (int count = 0; count < tickets_max && !closed_.empty(); ++count, closed_.pop_front()) {
        const Ticket* ticket = find(closed_.front());
        if (ticket == nullptr) continue;
        if (!expired(ticket->changed_ns)) return;
        for (const std::string& name : ticket->names) {
            if (find(name) == ticket) names_.erase(name);  // A later order may have it by now.
        }
        tickets_.erase(closed_.front());
    }
}

bool Store::commit() {
    numbers_.next_outgoing = next_outgoing;
    numbers_.next_incoming = next_incoming;
    if (std::exchange(numbers_logged_, numbers_) != numbers_) append(Kind::numbers, numbers_);
    if (counters_.order_id != counters_logged_.order_id ||
        counters_.exec_id != counters_logged_.exec_id ||
        counters_.clock_ns - counters_logged_.clock_ns > clock_saved_every.count()) {
        append(Kind::counters, counters_logged_ = counters_);
    }
    return log_->commit();
}

void Store::on_logon(int sequence) {
    if (std::exchange(numbers_.unsure, 0) == 0) return;
    numbers_.trusted_from = sequence;
    numbers_.loss_ns = counters_.clock_ns;
}

bool Store::may_have_forgotten_any() const { return !expired(numbers_.loss_ns); }

}  // namespace headroom::fix
