#include "csv/ending.h"

#include <utility>

namespace headroom::csv {

void Ending::add_row(std::string_view next_account, std::string_view next_symbol) {
    const auto number_of = [](std::string_view name) { return std::pair(name.size(), name); };
    is_by_name = is_by_name && account <= next_account;
    is_by_number = is_by_number && number_of(account) <= number_of(next_account);
    is_by_symbol = is_by_symbol && symbol <= next_symbol;
    account = next_account;
    symbol = next_symbol;
}

bool Ending::would_precede(std::string_view next_account, std::string_view next_symbol) const {
    Ending longer = *this;
    longer.add_row(next_account, next_symbol);
    if (is_by_name || is_by_number) return longer.is_by_name || longer.is_by_number;
    return is_by_symbol ? longer.is_by_symbol : next_account == account;
}

}  // namespace headroom::csv
