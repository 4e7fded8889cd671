// The sample firm on real processes, changed through the command line.
#pragma once

#include "config/files.h"
#include "days/clearer.h"
#include "operate/floor.h"

namespace headroom::operate {

class Days : public Floor {
protected:
    using Floor::Floor;

    // Gives the output, and throws unless it succeeds.
    std::string order(const std::string& arguments) {
        const Ran ran = run(arguments + " --why drill --who tester --timeout 40");
        if (ran.exit_code != 0) throw std::runtime_error(arguments + ": " + ran.output);
        return ran.output;
    }
    std::string refusal(const std::string& arguments) {
        const Ran ran = run(arguments + " --why drill");
        EXPECT_EQ(ran.exit_code, 1) << arguments;
        return ran.output;
    }
    Lots positions(const std::string& name) {
        Lots lots;
        for (const Position& each : account(name).positions) {
            lots[session_->reference()->instrument(each.instrument).symbol] = each.quantity;
        }
        return lots;
    }
    InstrumentId id_of(const std::string& symbol) {
        must(session_->refresh(30s));
        return session_->reference()->find_instrument(symbol).value_or(InstrumentId{UINT32_MAX});
    }
    Contract contract(const std::string& symbol) {
        must(session_->refresh(30s));
        const Reference& reference = *session_->reference();
        return reference.contract(reference.find_instrument(symbol).value_or(InstrumentId{}));
    }
    double cash(const std::string& name) { return to_double(account(name).row.cash); }
    // Once the account trades again, and so has a run with the present data.
    double limit(const std::string& name) {
        const Answer answer = send({.account = name, .symbol = "FUND", .quantity = 1, .price = 1});
        EXPECT_NE(answer.verdict, Verdict::refuse_unavailable)
            << name << ": " << name_of(answer.reason);
        return to_double(account(name).row.limit);
    }
    void edit(const std::string& file, const std::string& from, const std::string& to) {
        std::string text = must(config::read_file(folder_ / file));
        write(file, text.replace(text.find(from), from.size(), to));
    }
    void append(const std::string& file, const std::string& rows) {
        write(file, must(config::read_file(folder_ / file)) + rows);
    }

    static constexpr std::string_view option_header =
        "symbol,underlying,sector,kind,multiplier,price,scan_range,strike,expiry,volatility\n";
};

}  // namespace headroom::operate
