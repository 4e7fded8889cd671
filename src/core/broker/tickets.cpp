#include "broker/tickets.h"

#include <fmt/format.h>

#include "base/parse.h"

namespace headroom::broker {
namespace {

constexpr Duration wait_min = 1s;
constexpr Duration wait_max = 32s;

}  // namespace

Ticket& Tickets::add(Ticket ticket, std::uint64_t random) {
    constexpr std::string_view letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZ";
    for (; books_.size() < 6; random /= letters.size()) books_ += letters[random % letters.size()];
    ticket.number = ++last_number_;
    return tickets_.emplace_hint(tickets_.end(), last_number_, std::move(ticket))->second;
}

std::string Tickets::id_of(const Ticket& ticket, std::uint64_t version) const {
    if (version == 0) return fmt::format("{}-{}", books_, ticket.number);
    return fmt::format("{}-{}-{}", books_, ticket.number, version);
}

Tickets::Named Tickets::find(std::string_view id) {
    if (!id.starts_with(books_ + "-")) return {};
    id.remove_prefix(books_.size() + 1);
    const std::size_t dash = id.find('-');
    const auto found = tickets_.find(parse_number<std::uint64_t>(id.substr(0, dash)).value_or(0));
    const auto version =
        parse_number<std::uint64_t>(dash == std::string_view::npos ? "0" : id.substr(dash + 1));
    if (found == tickets_.end() || !version || *version > found->second.last_version) return {};
    return {&found->second, *version};
}

void Tickets::on_ended(const Ticket& ticket) {
    settle(ticket);
    ended_.push_back(ticket.number);
    if (ended_.size() <= ended_max) return;
    const auto oldest = tickets_.find(ended_.front());
    ended_.pop_front();
    if (oldest == tickets_.end() || oldest->second.stage == Stage::stray) return;
    if (oldest->first != ticket.number) tickets_.erase(oldest);
}

void Tickets::set(std::uint64_t number, Wait wait) {
    due_.erase({std::exchange(waits_[number], wait).until, number});
    due_.emplace(wait.until, number);
}

void Tickets::await(Instant now, const Ticket& ticket) {
    set(ticket.number, {now + wait_min, wait_min});
}

void Tickets::make_due(const Ticket& ticket) { set(ticket.number, {Instant{}, wait_min / 2}); }

void Tickets::settle(const Ticket& ticket) {
    if (const auto wait = waits_.extract(ticket.number)) {
        due_.erase({wait.mapped().until, ticket.number});
    }
}

Ticket* Tickets::take_due(Instant now) {
    if (due_.empty() || due_.begin()->first > now) return nullptr;
    const std::uint64_t number = due_.begin()->second;
    const Duration length = std::min(2 * waits_.at(number).length, wait_max);
    set(number, {now + length, length});
    return &at(number);
}

Tickets::Saved Tickets::save() const {
    Saved saved{books_, last_number_, {}, {ended_.begin(), ended_.end()}};
    for (const auto& [number, ticket] : tickets_) saved.tickets.push_back(ticket);
    for (const auto& [number, wait] : waits_) saved.awaited.push_back(number);
    return saved;
}

void Tickets::restore(Instant now, Saved saved) {
    for (const std::uint64_t number : saved.awaited) set(number, {now + wait_min, wait_min});
    books_ = std::move(saved.books);
    last_number_ = saved.last_number;
    ended_.assign(saved.ended.begin(), saved.ended.end());
    for (Ticket& ticket : saved.tickets) {
        const std::uint64_t number = ticket.number;
        tickets_.emplace_hint(tickets_.end(), number, std::move(ticket));
    }
}

}  // namespace headroom::broker
