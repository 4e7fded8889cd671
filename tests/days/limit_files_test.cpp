// Files of credit limits, terms and locates, in which a row that is lost or misread lifts a limit.
#include <random>

#include "days/night.h"
#include "operate/credit.h"
#include "operate/locates.h"
#include "operate/terms_file.h"

namespace headroom::operate {
namespace {

using support::error_of;

const std::string credit_header = "name,level,parent,margin,daily_value";

class LimitFiles : public Night {
protected:
    LimitFiles() { found({.accounts = "A,d,client,1\n1001.01,d,client,1\n"}); }

    Result<std::size_t> credit(const std::string& text) {
        return read_credit_file(put("credit.csv", text), ours()).map(std::ranges::size);
    }
    Result<std::size_t> terms(const std::string& text) {
        return read_terms(put("terms.csv", text), ours()).map([](const TermsList& list) {
            return list.rows.size();
        });
    }
    Result<> locates(const std::string& date) {
        Fields fields({});
        Command command;
        const auto file = put("locates.csv", "date,account,symbol,quantity\n" + date + ",A,ACME,5");
        read_locates(fields, {.paths = {{"file", file}}}, ours(), command);
        return fields.finish();
    }
};

TEST_F(LimitFiles, InAnyOrderOfTheLinesAllRowsAreReadOrTheFileIsRefused) {
    const auto try_orders = [](std::vector<std::string> lines, const auto& read) {
        const std::string header = lines.front();
        std::ranges::sort(lines);
        do {
            const std::string text = fmt::format("{}\n", fmt::join(lines, "\n"));
            if (lines.front() == header) {
                EXPECT_EQ(must(read("Limits,as of,Friday\n" + text)), lines.size() - 1);
            } else {
                EXPECT_THAT(error_of(read(text)), HasSubstr("line 1: this row is above")) << text;
            }
        } while (std::ranges::next_permutation(lines).found);
    };
    try_orders({credit_header, "G,group,,150000,", "A,account,G,,", "d,desk,,,"},
               [&](const std::string& text) { return credit(text); });
    try_orders({"level,name,margin,trading", "account,A,cash,", "firm,,,no", "desk,d,50%,"},
               [&](const std::string& text) { return terms(text); });
}

TEST_F(LimitFiles, ARowThatIsCutShortShiftedOrNarrowedElsewhereIsRefused) {
    EXPECT_THAT(error_of(credit(credit_header + "\nA,account,,5000")), HasSubstr("cut short"));
    EXPECT_THAT(error_of(terms("level,name,margin,trading\naccount,A,cash")),
                HasSubstr("cut short"));
    for (const char* row : {"\nA,account,,150,000", "\nA,account,,2,500"})
        EXPECT_THAT(error_of(credit(credit_header + row)), HasSubstr("may be one number"));
    const std::string sizes = "level,name,quantity_max,position_max\n";
    EXPECT_THAT(error_of(terms(sizes + "account,A,5,000")), HasSubstr("may be one number"));
    EXPECT_TRUE(terms(sizes + "account,A,100,500"));
    for (const char* title : {"ISIN", "Security ID", "account_no"}) {
        EXPECT_THAT(error_of(terms(fmt::format("level,name,trading,{}\nfirm,,no,X1", title))),
                    HasSubstr("say what a row is for"));
    }
    EXPECT_TRUE(terms("level,name,trading,Account Name,#isin\naccount,A,no,Ann,X1"));
}

TEST_F(LimitFiles, WhateverTermsAFileCanGiveItsExportGivesAgain) {
    const std::vector<std::vector<std::string>> values{{"", "none", "5", "500", "1000000"},
                                                       {"", "none", "0.5", "500.0", "150.125"},
                                                       {"", "0.125", "10%", "1", "150%", "112.5%"},
                                                       {"", "none", "3", "100"},
                                                       {"", "none", "7", "500"},
                                                       {"", "none", "1", "250"},
                                                       {"yes", "long-only", "close-only", "no"},
                                                       {"", "cash", "12.5%", "50%", "dvp"},
                                                       {"", "yes", "no"},
                                                       {"", "none", "0.001", "999", "1e9"}};
    const std::string header =
        fmt::format("level,name,{}\n", fmt::join(std::span(term_names).first(values.size()), ","));
    std::mt19937 random(1);
    for (int round = 0; round < 200; ++round) {
        std::string text = header + "account,1001.01";
        for (const auto& each : values) text += "," + each[random() % each.size()];
        const TermsList given = must(read_terms(put("terms.csv", text), ours()));
        must(write_terms(folder_ / "export.csv", ours(), given));
        const auto again = read_terms(folder_ / "export.csv", ours());
        ASSERT_TRUE(again) << again.error();
        ASSERT_EQ(wire::encode(*again), wire::encode(given)) << text;
    }
}

TEST_F(LimitFiles, ADeskThatHasLostItsAccountsKeepsItsTerms) {
    const auto file = put("terms.csv", "level,name,trading\ndesk,d,no\n");
    const TermsList present = must(read_terms(file, ours()));
    load({.accounts = "A,e,client,1\n1001.01,e,client,1\n"});
    EXPECT_THAT(error_of(read_terms(file, ours())), HasSubstr("no desk"));
    EXPECT_TRUE(read_terms(file, ours(), present));
}

TEST_F(LimitFiles, AnAccountsNameIsNoNumber) {
    EXPECT_THAT(error_of(credit("name;level;parent;margin;daily_value\n1001.01;account;;150.000;")),
                HasSubstr("ambiguous"));
    EXPECT_THAT(error_of(terms("level;name;quantity_max\naccount;1001.01;5.000")),
                HasSubstr("ambiguous"));
}

TEST_F(LimitFiles, LocatesMustBeTodaysOrTheNextDays) {
    found({}, parse_date("2027-01-11").value_or(Date{}));
    for (const char* date : {"1/11/2027", "11.01.27", "11-Jan-27", "2027-01-12"})
        EXPECT_TRUE(locates(date)) << date;
    for (const char* date : {"1/8/2027", "08.01.2027", "1/8/27", "08JAN2027", "12/31/26", "46395"})
        EXPECT_THAT(error_of(locates(date)), HasSubstr("are dated")) << date;
    found({}, Date::unknown);
    EXPECT_THAT(error_of(locates("2020-01-08")), HasSubstr("and today is"));
}

}  // namespace
}  // namespace headroom::operate
