// Where a file of positions ends, which tells what it may have lost by being cut short.
#pragma once

#include <set>
#include <string>
#include <string_view>

namespace headroom::csv {

struct Ending {
    std::string account;  // These two are of the last row.
    std::string symbol;
    bool is_open = false;  // No line end follows it.
    // The orders that all rows keep. By number, A9 comes before A10.
    bool is_by_name = true;
    bool is_by_number = true;
    bool is_by_symbol = true;
    // In any other order, the rows of an account or of a symbol may still be together.
    struct Runs {
        std::set<std::string, std::less<>> ended;
        bool are_whole = true;

        void step(std::string_view from, std::string_view to);
    };
    Runs of_accounts;
    Runs of_symbols;

    void add_row(std::string_view next_account, std::string_view next_symbol);
    // Whether such a row belongs after the last.
    [[nodiscard]] bool would_precede(std::string_view next_account,
                                     std::string_view next_symbol) const;
};

}  // namespace headroom::csv
