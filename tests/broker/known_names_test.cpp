#include "broker/known_names.h"

#include <gmock/gmock.h>

namespace headroom::broker {
namespace {

using testing::HasSubstr;

Instrument stock(const std::string& symbol) {
    return {symbol, "all", {.scan_range = 0.1, .opening_price = price_near(100)}};
}

// The adapter has learnt of imports that the ledger has lost.
class LostNames : public testing::Test {
protected:
    LostNames() {
        EXPECT_TRUE(ledger.add(stock("OLD")) && ledger.add(Account{"first", "desk"}));
        adapter = ledger;
        for (const std::string name : {"ZED", "ABE"})
            EXPECT_TRUE(adapter.add(stock(name)) && adapter.add(Account{name, "desk"}));
    }

    [[nodiscard]] KnownNames known() const { return KnownNames::in(adapter, {ledger.extent()}); }
    static std::string error_of(const Result<>& result) { return result ? "" : result.error(); }
    // As accounts and as stocks, by an import and by a load.
    [[nodiscard]] std::vector<std::string> objections(const std::vector<std::string>& names) const {
        std::array<Command, 4> commands;
        for (const std::string& name : names) {
            commands[0].accounts.push_back({name, "desk"});
            commands[1].instruments.push_back(stock(name));
        }
        commands[2].revision = {{.accounts = commands[0].accounts}};
        commands[3].revision = {{.instruments = commands[1].instruments}};
        std::vector<std::string> all;
        all.reserve(commands.size());
        for (const Command& each : commands)
            all.push_back(error_of(known().check_import(ledger, each)));
        return all;
    }
    void import(const std::string& name) {
        EXPECT_TRUE(ledger.add(stock(name)) && ledger.add(Account{name, "desk"}));
    }

    Reference ledger;
    Reference adapter;
};

TEST_F(LostNames, NoOtherNameMayTakeOneOfTheirIds) {
    using Names = std::vector<std::string>;
    for (const Names& names : {Names{"ABE", "ZED"}, Names{"NEW"}, Names{"ZED", "NEW"}})
        EXPECT_THAT(objections(names), testing::Each(HasSubstr("first import ZED, ABE")));
    for (const Names& names : {Names{"ZED"}, Names{"ZED", "ABE", "NEW"}})
        EXPECT_THAT(objections(names), testing::Each(""));
}

TEST_F(LostNames, TheLedgerAgreesOnlyOnceItHasThemAll) {
    import("ZED");
    EXPECT_THAT(error_of(known().check_same(ledger)), HasSubstr("the import of ABE"));
    import("ABE");
    EXPECT_EQ(error_of(known().check_same(ledger)), "");
}

TEST_F(LostNames, AsManyOtherChangesDoNotPassForThem) {
    import("ZED");
    import("ABE");
    const InstrumentId id = *ledger.find_instrument("OLD");
    ASSERT_TRUE(adapter.relabel(id, "ONE", "all"));
    EXPECT_THAT(error_of(known().check_same(ledger)), HasSubstr("renames"));
    ASSERT_TRUE(ledger.relabel(id, "OTHER", "all"));
    EXPECT_THAT(error_of(known().check_same(ledger)), HasSubstr("other names"));
}

}  // namespace
}  // namespace headroom::broker
