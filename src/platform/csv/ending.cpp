#include "csv/ending.h"

#include <utility>

namespace headroom::csv {

namespace {

auto number_of(std::string_view name) { return std::pair(name.size(), name); }

}  // namespace

void Ending::Runs::step(std::string_view from, std::string_view to) {
    if (!are_whole || from == to) return;
    ended.emplace(from);
    are_whole = !ended.contains(to);
}

void Ending::add_row(std::string_view next_account, std::string_view next_symbol) {
    is_by_name = is_by_name && account <= next_account;
    is_by_number = is_by_number && number_of(account) <= number_of(next_account);
    is_by_symbol = is_by_symbol && symbol <= next_symbol;
    of_accounts.step(account, next_account);
    of_symbols.step(symbol, next_symbol);
    account = next_account;
    symbol = next_symbol;
}

bool Ending::would_precede(std::string_view next_account, std::string_view next_symbol) const {
    if (is_by_name || is_by_number) {
        return (is_by_name && account <= next_account) ||
               (is_by_number && number_of(account) <= number_of(next_account));
    }
    if (is_by_symbol && symbol <= next_symbol) return true;
    if (of_accounts.are_whole && !of_accounts.ended.contains(next_account)) return true;
    if (is_by_symbol) return false;
    return of_symbols.are_whole ? !of_symbols.ended.contains(next_symbol) : !of_accounts.are_whole;
}

}  // namespace headroom::csv
