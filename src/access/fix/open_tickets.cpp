#include "fix/open_tickets.h"

#include "fix/name_spans.h"

namespace headroom::fix {
namespace {

std::uint64_t key_of(std::string_view name, bool buys) { return fingerprint_of(name) * 2 + buys; }
std::uint64_t key_of(InstrumentId id, bool buys) { return std::uint64_t{raw(id)} * 2 + buys; }
std::uint64_t key_of(AccountId id, bool buys) { return std::uint64_t{raw(id)} * 2 + buys; }

bool is_chosen(const Ticket& ticket, const OpenTickets::Choice& choice) {
    return (!choice.account || ticket.account_id == choice.account) &&
           is_cancelled_by(ticket.side, choice.side) &&
           (!choice.instrument ||
            (ticket.has_instrument ? ticket.instrument == choice.instrument
                                   : ticket.listed_symbol() == choice.symbol));
}

bool is_shorter(const auto& one, const auto& other) {
    auto second = other.begin();
    for (auto first = one.begin(); first != one.end() && second != other.end(); ++first) ++second;
    return second != other.end();
}

}  // namespace

bool is_cancelled_by(const std::string& own_side, const std::string& side) {
    return side.empty() || (side == "2" ? own_side != "1" : own_side == side);
}

void OpenTickets::add(Ticket& ticket) {
    if (ticket.of_account.is_linked()) return;
    const bool buys = ticket.side.starts_with('1');
    by_account_[key_of(ticket.account_id, buys)].push_back(ticket);
    by_instrument_[ticket.has_instrument ? key_of(ticket.instrument, buys)
                                         : key_of(ticket.listed_symbol(), buys)]
        .push_back(ticket);
}

void OpenTickets::gather(const Choice& choice, bool buys, std::vector<Ticket*>& found) {
    const auto take = [&](auto& list) {
        for (Ticket& ticket : list) {
            if (is_chosen(ticket, choice)) found.push_back(&ticket);
        }
    };
    auto& of_account = by_account_[key_of(choice.account.value_or(any_account), buys)];
    if (choice.instrument) {
        auto& of_instrument = by_instrument_[key_of(*choice.instrument, buys)];
        if (choice.account && is_shorter(of_account, of_instrument)) return take(of_account);
        take(of_instrument);
        return take(by_instrument_[key_of(choice.symbol, buys)]);
    }
    if (choice.account) return take(of_account);
    for (auto& [key, list] : by_account_) {
        if (key % 2 == std::uint64_t{buys}) take(list);
    }
}

std::vector<Ticket*> OpenTickets::find(const Choice& choice) {
    std::vector<Ticket*> found;
    if (choice.side.empty() || choice.side == "1") gather(choice, true, found);
    if (choice.side != "1") gather(choice, false, found);
    std::ranges::sort(found, {}, &Ticket::number);
    return found;
}

}  // namespace headroom::fix
