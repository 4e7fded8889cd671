#include "fix/store.h"

#include "runtime/clock.h"

namespace headroom::fix {
namespace {

bool expired(std::int64_t wall_ns) { return runtime::wall_ns() - wall_ns > Store::memory.count(); }

}  // namespace

template <class Record>
std::size_t Store::append(Kind kind, const Record& record) {
    scratch_.clear();
    wire::put(scratch_, kind);
    wire::put(scratch_, record);
    return log_->append(scratch_);
}

Result<std::unique_ptr<Store>> Store::open(const LogPaths& paths, bool witnesses_whole) {
    auto store = std::make_unique<Store>();
    std::deque<Message> messages;
    std::error_code error;
    const Result<bool> whole =
        std::filesystem::exists(paths.log, error)
            ? MappedLog::read(paths, [&](Bytes record) { store->replay(record, messages); })
            : witnesses_whole && !std::filesystem::exists(paths.witness, error);
    if (!whole) return tl::unexpected(whole.error());
    if (!*whole) store->numbers_.unsure = 1, store->numbers_.loss_wall_ns = runtime::wall_ns();
    auto log = MappedLog::create(paths);
    if (!log) return tl::unexpected(log.error());
    store->log_ = std::move(*log);
    store->next_outgoing = store->numbers_.next_outgoing;
    store->next_incoming = store->numbers_.next_incoming;
    for (const Message& message : messages) store->keep(message.sequence, message.text);
    std::erase_if(store->tickets_, [](const auto& entry) {
        return entry.second.closed() && expired(entry.second.changed_wall_ns);
    });
    for (const auto& [number, ticket] : store->tickets_) {
        for (const std::string& name : ticket.names) store->names_[name] = number;
        if (ticket.closed()) store->closed_.push_back(number);
        store->append(Kind::ticket, ticket);
    }
    if (!store->commit()) return failure("{}: the disk is full", paths.log.string());
    return store->log_->install().map([&] { return std::move(store); });
}

void Store::replay(Bytes record, std::deque<Message>& messages) {
    Kind kind{};
    if (!wire::take(record, kind)) return;
    if (kind == Kind::numbers) {
        numbers_ = wire::decode<Numbers>(record).value_or(numbers_);
    } else if (kind == Kind::reset) {
        messages.clear();
    } else if (kind == Kind::message) {
        if (auto message = wire::decode<Message>(record)) messages.push_back(std::move(*message));
        if (messages.size() > messages_max) messages.pop_front();
    } else if (auto ticket = wire::decode<Ticket>(record)) {
        const std::uint64_t number = ticket->number;
        tickets_[number] = std::move(*ticket);
    }
}

void Store::keep(int sequence, const std::string& text) {
    messages_.emplace_back(sequence, append(Kind::message, Message{sequence, text}));
    if (messages_.size() > messages_max) messages_.pop_front();
}

std::vector<std::string> Store::kept(int first, int last) const {
    std::vector<std::string> texts;
    auto at = std::lower_bound(messages_.begin(), messages_.end(), std::pair(first, std::size_t{}));
    for (; at != messages_.end() && at->first <= last; ++at) {
        Bytes record = log_->at(at->second);
        Kind kind{};
        Message message;
        if (wire::take(record, kind) && wire::take(record, message)) {
            texts.push_back(std::move(message.text));
        }
    }
    return texts;
}

void Store::reset() {
    next_outgoing = next_incoming = 1;
    numbers_.trusted_from = 0;
    messages_.clear();
    append(Kind::reset, std::uint8_t{});
}

// Numbers come from the wall clock, so they don't repeat even after a lost disk.
Ticket& Store::add_ticket() {
    const std::uint64_t last = tickets_.empty() ? 0 : tickets_.rbegin()->first;
    const auto number = std::max<std::uint64_t>(last + 1, runtime::wall_ns() / 1000);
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
    ticket.changed_wall_ns = runtime::wall_ns();
    if (ticket.closed()) closed_.push_back(ticket.number);
    append(Kind::ticket, ticket);
}

void Store::forget_a_few() {
    constexpr int tickets_max = 512;
    for (int count = 0; count < tickets_max && !closed_.empty(); ++count, closed_.pop_front()) {
        const Ticket* ticket = find(closed_.front());
        if (ticket == nullptr) continue;
        if (!expired(ticket->changed_wall_ns)) return;
        for (const std::string& name : ticket->names) names_.erase(name);
        tickets_.erase(closed_.front());
    }
}

bool Store::commit() {
    numbers_.next_outgoing = next_outgoing;
    numbers_.next_incoming = next_incoming;
    if (std::exchange(numbers_logged_, numbers_) != numbers_) append(Kind::numbers, numbers_);
    return log_->commit();
}

void Store::on_logon(int sequence) {
    if (std::exchange(numbers_.unsure, 0) == 0) return;
    numbers_.trusted_from = sequence;
    numbers_.loss_wall_ns = runtime::wall_ns();
}

bool Store::may_have_forgotten_any() const { return !expired(numbers_.loss_wall_ns); }

}  // namespace headroom::fix
