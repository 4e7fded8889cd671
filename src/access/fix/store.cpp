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

// Moves all but the last two out of `items`, and back when it ends.
template <class Item>
class OnlyLastTwo {
public:
    explicit OnlyLastTwo(std::vector<Item>& items) : items_(items), all_(std::move(items)) {
        items_.assign(all_.begin() + left_out(), all_.end());
    }
    ~OnlyLastTwo() { items_ = std::move(all_); }
    OnlyLastTwo(const OnlyLastTwo&) = delete;
    OnlyLastTwo& operator=(const OnlyLastTwo&) = delete;

    [[nodiscard]] std::uint32_t left_out() const {
        return std::max<std::size_t>(all_.size(), 2) - 2;
    }

private:
    std::vector<Item>& items_;
    std::vector<Item> all_;
};

// In a damaged file `earlier` may have fewer than `count`.
template <class Item>
void put_after(std::vector<Item>& earlier, std::size_t count, std::vector<Item>& later) {
    earlier.resize(std::min(earlier.size(), count));
    std::ranges::move(later, std::back_inserter(earlier));
    later.swap(earlier);
}

}  // namespace

// True if nothing can be missing.
Result<bool> Store::load(const LogPaths& paths, bool witnesses_whole, Moment moment) {
    std::error_code error;
    if (!std::filesystem::exists(paths.log, error)) {
        if (error) return failure("{}: {}", paths.log.string(), error.message());
        return witnesses_whole && !std::filesystem::exists(paths.witness, error) && !error;
    }
    const auto state = SessionLog::read(paths, [this](Bytes record) { replay(record); });
    if (!state) return tl::unexpected(state.error());
    if (*state == SessionLog::State::damaged) {
        damaged_copy_ = fmt::format("{}.damaged-{}", paths.log.string(), moment.wall_ns);
        std::filesystem::create_hard_link(paths.log, damaged_copy_, error);
        if (error) return failure("{}: {}", damaged_copy_.string(), error.message());
    }
    return *state == SessionLog::State::whole;
}

Result<std::unique_ptr<Store>> Store::open(const LogPaths& paths, bool witnesses_whole,
                                           Moment moment, DiskJobRunner runner) {
    auto store = std::make_unique<Store>();
    const Result<bool> whole = store->load(paths, witnesses_whole, moment);
    if (!whole) return tl::unexpected(whole.error());
    store->start_clock(moment, *whole);
    Counters& counters = store->counters_;
    if (!*whole) store->numbers_.unsure = 1, store->numbers_.loss_ns = counters.clock_ns;
    // Only if the file has lost the last ids does it take the wall clock to stay clear of them.
    const std::uint64_t last = store->tickets_.empty() ? 0 : store->tickets_.rbegin()->first;
    const std::uint64_t wall_ns = moment.wall_ns;
    counters.order_id = std::max({counters.order_id, last, wall_ns / 1000});
    counters.exec_id = std::max(counters.exec_id, wall_ns);
    auto log = SessionLog::create(paths, std::move(runner));
    if (!log) return tl::unexpected(log.error());
    store->log_ = std::move(*log);
    store->next_outgoing = store->numbers_.next_outgoing;
    store->next_incoming = store->numbers_.next_incoming;
    for (const Message& message : store->messages_) store->append(Kind::message, message);
    for (const auto& [sequence, may_have_left] : store->untold_) {
        store->append(may_have_left ? Kind::unconfirmed : Kind::untold, sequence);
    }
    std::erase_if(store->tickets_, [&](const auto& entry) {
        return entry.second.closed() && store->expired(entry.second.changed_ns);
    });
    for (const auto& [number, ticket] : store->tickets_) {
        for (const std::string& name : ticket.names) store->names_[name] = number;
        store->file_under_state(ticket);
        store->append(Kind::ticket, ticket);
    }
    std::ranges::sort(store->closed_);
    store->commit();
    return store->log_->install().map([&] { return std::move(store); });
}

Result<std::optional<Ticket>> Store::look_up(const std::filesystem::path& log,
                                             const std::string& name) {
    // A change holds only a part of its order, so one reading finds the order, and a second all
    // that was said of it.
    Store store;
    std::uint64_t number = 0;
    const auto read = [&](auto visit) {
        return SessionLog::read({log, {}}, [&](Bytes record) {
            Kind kind{};
            Unchanged unchanged;
            Bytes rest = record;
            if (!wire::take(rest, kind) || (kind != Kind::ticket && kind != Kind::change)) return;
            if (kind == Kind::change && !wire::take(rest, unchanged)) return;
            if (const auto ticket = decode_ticket(rest)) visit(*ticket, record);
        });
    };
    auto state = read([&](const Ticket& ticket, Bytes /*record*/) {
        if (std::ranges::count(ticket.names, name) != 0) number = ticket.number;
    });
    if (state && number != 0) {
        state = read([&](const Ticket& ticket, Bytes record) {
            if (ticket.number == number) store.replay(record);
        });
    }
    if (!state) return tl::unexpected(state.error());
    const Ticket* found = store.find(number);
    return found != nullptr ? std::optional(*found) : std::nullopt;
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

void Store::replay(Bytes record) {
    Kind kind{};
    if (!wire::take(record, kind)) return;
    if (kind == Kind::numbers) {
        numbers_ = wire::decode<Numbers>(record).value_or(numbers_);
    } else if (kind == Kind::counters) {
        counters_ = wire::decode<Counters>(record).value_or(counters_);
    } else if (kind == Kind::reset) {
        messages_.clear();
        untold_.clear();
    } else if (kind == Kind::untold || kind == Kind::unconfirmed || kind == Kind::told) {
        const int sequence = wire::decode<std::int32_t>(record).value_or(0);
        untold_[sequence] = kind == Kind::unconfirmed;
        if (kind == Kind::told) untold_.erase(sequence);
    } else if (kind == Kind::message) {
        if (auto message = wire::decode<Message>(record)) add_message(std::move(*message));
    } else if (kind == Kind::change) {
        replay_change(record);
    } else if (auto ticket = decode_ticket(record)) {
        const std::uint64_t number = ticket->number;
        tickets_[number] = std::move(*ticket);
    }
}

void Store::replay_change(Bytes record) {
    Unchanged unchanged;
    auto changed = wire::take(record, unchanged) ? decode_ticket(record) : std::nullopt;
    if (!changed) return;
    Ticket& ticket = tickets_[changed->number];
    put_after(ticket.legs, unchanged.legs, changed->legs);
    put_after(ticket.names, unchanged.names, changed->names);
    ticket = std::move(*changed);
}

void Store::add_message(Message message) {
    messages_.push_back(std::move(message));
    if (messages_.size() <= messages_max) return;
    untold_.erase(messages_.front().sequence);
    messages_.pop_front();
}

void Store::keep(int sequence, const std::string& text) {
    add_message({sequence, text});
    append(Kind::message, messages_.back());
}

void Store::note_untold(int sequence, bool may_have_left) {
    untold_.insert_or_assign(untold_.end(), sequence, may_have_left);
    append(may_have_left ? Kind::unconfirmed : Kind::untold, sequence);
}

void Store::confirm_before(int sequence) {
    for (auto next = untold_.begin(); next != untold_.end() && next->first < sequence;) {
        const auto [earlier, may_have_left] = *next++;
        if (may_have_left) note_told(earlier);
    }
}

void Store::note_told(int sequence) {
    if (untold_.erase(sequence) != 0) append(Kind::told, sequence);
}

std::vector<Store::Message> Store::untold() const {
    std::vector<Message> messages;
    std::ranges::copy_if(messages_, std::back_inserter(messages),
                         [&](const Message& each) { return untold_.contains(each.sequence); });
    return messages;
}

std::optional<Store::Message> Store::first_kept_from(int sequence) const {
    const auto at = std::ranges::lower_bound(messages_, sequence, {}, &Message::sequence);
    return at != messages_.end() ? std::optional(*at) : std::nullopt;
}

void Store::reset() {
    Numbering::reset();
    numbers_.trusted_from = 0;
    messages_.clear();
    untold_.clear();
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
    if (ticket.legs.size() <= 2 && ticket.names.size() <= 2) return save_whole(ticket);
    // Or the file would grow with the square of an order's replacements.
    const OnlyLastTwo legs(ticket.legs);
    const OnlyLastTwo names(ticket.names);
    append(Kind::change, Unchanged{legs.left_out(), names.left_out()}, ticket);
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

SessionLog::Position Store::commit() {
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
