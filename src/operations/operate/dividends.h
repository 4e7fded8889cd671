// Which falls of a statement's stocks are dividends, as its files say or its holders' cash shows.
#pragma once

#include "operate/repricing.h"

namespace headroom::operate {

struct Holder {
    std::uint32_t account = 0;
    double lots = 0;
    double ratio = 0;  // Of its lots after the load to those before.
    // What tonight's exercises have added to `lots`, and have cost.
    double delivered = 0;
    double paid = 0;
};

using HoldersByStock = std::map<InstrumentId, std::vector<Holder>>;

// What a load has found once it has looked for splits.
struct Falls {
    std::vector<InstrumentId> stocks;  // They have fallen since the close, or are said to pay.
    std::span<const Price> believed;   // These two are by index. A dividend changes the second.
    std::span<Price> in_force;
    HoldersByStock& after_exercises;                             // The accounts in the files,
    HoldersByStock& left_out;                                    // and the others.
    const std::map<InstrumentId, double>& closes_before_splits;  // Of those that have also split.
};

bool is_said_to_pay(const Loaded& loaded, InstrumentId stock);

// A rise since the close is no part of a dividend.
double close_before_dividend(const Firm& firm, const Loaded& loaded, InstrumentId stock,
                             double believed);

// Adds the dividends to the plan, and takes them from each account's `unexplained` gain. Gives
// those gains as they were with the new dividends still in them.
std::vector<double> find_dividends(Plan& plan, const Firm& firm, const Loaded& loaded, Falls falls,
                                   std::vector<double>& unexplained);

}  // namespace headroom::operate
