#include "workload/folder.h"

#include <gmock/gmock.h>

#include <fstream>
#include <set>

#include "csv/reference_files.h"
#include "support/temporary_folder.h"
#include "workload/faults.h"
#include "workload/generator.h"

namespace headroom::workload {
namespace {

using testing::AllOf;
using testing::HasSubstr;

const Recipe chaos{.kind = Kind::chaos,
                   .seconds = 1,
                   .orders_per_s = 5000,
                   .ticks_per_s = 2000,
                   .gateways = 3,
                   .accounts = 50};

class Folder : public testing::Test {
protected:
    Result<std::string> read_rows(const std::string& rows) {
        std::ofstream(folder_ / "orders.csv")
            << "time_us,gateway,account,symbol,side,quantity,price,life_us,fill_quantity\n"
            << rows;
        return read_orders(
            folder_, generator_.reference(),
            [&](std::uint32_t, const ScheduledOrder& order) { read_.push_back(order); });
    }
    std::string fault_error(const std::string& row) {
        std::ofstream(folder_ / "faults.csv") << "time_us,action,node\n0,kill,keeper:1\n" << row;
        const auto faults = read_faults(folder_ / "faults.csv");
        return faults ? "none" : faults.error();
    }

    const support::TemporaryFolder temporary_;
    const std::filesystem::path folder_ = temporary_.path();
    Generator generator_{chaos};
    std::vector<ScheduledOrder> read_;
};

TEST_F(Folder, ReadsBackWhatWasGenerated) {
    ASSERT_TRUE(write_folder(chaos, folder_, Contents::compressed));
    const auto reference = csv::load_reference(folder_);
    ASSERT_TRUE(reference) << reference.error();

    std::array<std::vector<ScheduledOrder>, 3> made, read;
    const auto into = [](auto& lists) {
        return [&](std::uint32_t gateway, const ScheduledOrder& order) {
            lists.at(gateway).push_back(order);
        };
    };
    for (const std::uint32_t gateway : {0, 1, 2}) generator_.orders(gateway, into(made));
    EXPECT_EQ(read_orders(folder_, *reference, into(read)), "");
    EXPECT_TRUE(made == read);

    std::vector<ScheduledTick> made_ticks, read_back;
    generator_.ticks([&](const ScheduledTick& tick) { made_ticks.push_back(tick); });
    ASSERT_TRUE(read_ticks(folder_, *reference,
                           [&](const ScheduledTick& tick) { read_back.push_back(tick); }));
    EXPECT_TRUE(made_ticks == read_back);
    EXPECT_TRUE(read_faults(folder_ / "faults.csv") == draw_faults(chaos));
    EXPECT_THAT(write_folder(chaos, folder_, Contents::plain).error(), HasSubstr("exists already"));
}

TEST_F(Folder, HoldsVolatilitiesInAColumnOfTheirOwn) {
    Recipe hostile = chaos;
    hostile.kind = Kind::hostile;
    hostile.seed = 3;
    const Generator generator(hostile);
    const Reference& firm = generator.reference();
    ASSERT_TRUE(write_folder(hostile, folder_, Contents::plain));
    std::vector<ScheduledTick> made, read;
    generator.ticks([&](const ScheduledTick& tick) { made.push_back(tick); });
    const auto keep = [&](const ScheduledTick& tick) { read.push_back(tick); };
    ASSERT_TRUE(read_ticks(folder_, firm, keep));
    EXPECT_TRUE(made == read);
    EXPECT_TRUE(std::ranges::any_of(read, [&](const ScheduledTick& tick) {
        return firm.contract(tick.underlying).is_option();
    }));

    std::ofstream(folder_ / "ticks.csv") << "time_us,symbol,price\n0,S0000-P20,2.5\n";
    EXPECT_THAT(read_ticks(folder_, firm, keep).error(), HasSubstr("not a stock or a future"));
}

TEST_F(Folder, CanHoldTheReferenceFilesAlone) {
    ASSERT_TRUE(write_folder(chaos, folder_, Contents::reference_only));
    const auto reference = csv::load_reference(folder_);
    ASSERT_TRUE(reference) << reference.error();
    EXPECT_EQ(reference->accounts().size(), generator_.reference().accounts().size());
    EXPECT_FALSE(csv::find_table(folder_, "orders"));
}

TEST_F(Folder, AMalformedOrderNamesItsFileLineAndCause) {
    const std::string good = "10,0,A00001,S0000,buy,5,10.5,100,0\n";
    EXPECT_THAT(read_rows(good + "9,0,A00001,S0000,buy,5,,100,0\n").error(),
                AllOf(HasSubstr("orders.csv, line 3"), HasSubstr("times must ascend")));
    EXPECT_THAT(read_rows(good + "11,0,A00001,S0000,hold,5,,100,0\n").error(), HasSubstr("side"));
    EXPECT_THAT(read_rows(good + "11,0,A00001,S0000,buy,five,,100,0\n").error(),
                HasSubstr("quantity"));
    EXPECT_THAT(read_rows(good + "11,-1,A00001,S0000,buy,5,,100,0\n").error(),
                HasSubstr("gateway"));
}

TEST_F(Folder, OrdersThatAGatewayMustBlockArePlayed) {
    const auto remark = read_rows(
        "1,0,nobody,S0000,buy,5,,100,0\n"
        "2,0,A00001,NOTHING,sell,-5,,100,0\n"
        "3,0,A00001,S0000,buy,99999999999999999999999,,100,0\n");
    ASSERT_TRUE(remark) << remark.error();
    EXPECT_THAT(*remark, AllOf(HasSubstr("orders.csv, line 2"), HasSubstr("2 such orders")));
    ASSERT_EQ(read_.size(), 3);
    EXPECT_EQ(read_[0].account, unknown_account);
    EXPECT_EQ(read_[1].instrument, unknown_instrument);
    EXPECT_EQ(read_[1].quantity, -5);
    EXPECT_GT(read_[2].quantity, order_quantity_max);
}

TEST_F(Folder, AFaultMustMakeSense) {
    EXPECT_EQ(fault_error("5,pause,ledger:leader"), "none");
    EXPECT_THAT(fault_error("5,explode,keeper:1"), HasSubstr("action"));
    EXPECT_THAT(fault_error("5,kill,keeper:leader"), HasSubstr("'keeper:leader' is not"));
    EXPECT_THAT(fault_error("5,kill,keeper"), HasSubstr("'keeper' is not"));
    EXPECT_THAT(fault_error("5,stall_fills,keeper:0"), HasSubstr("only an exchange"));
}

TEST(Chaos, HitsEveryRoleInEveryWayOneNodeAtATime) {
    for (std::uint64_t seed = 1; seed <= 20; ++seed) {
        std::map<std::string, std::set<Action>> actions;
        std::map<std::string, std::string> faulty;
        std::set<std::string> keepers_that_lose_disks;
        for (const Fault& fault : draw_faults({.kind = Kind::chaos, .seed = seed})) {
            const std::string role(fault.role());
            const bool repair =
                std::set{Action::start, Action::resume, Action::heal}.contains(fault.action);
            EXPECT_EQ(std::exchange(faulty[role], repair ? "" : fault.node),
                      repair ? fault.node : "");
            actions[role].insert(fault.action);
            if (role == "keeper" &&
                (fault.action == Action::wipe || fault.action == Action::rollback)) {
                keepers_that_lose_disks.insert(fault.node);
            }
        }
        EXPECT_EQ(keepers_that_lose_disks.size(), 1);
        for (const char* role : {"gateway", "ledger", "keeper", "risk", "prices", "etcd"}) {
            EXPECT_THAT(actions[role],
                        testing::IsSupersetOf({Action::kill, Action::pause, Action::cut,
                                               Action::wipe, Action::rollback}))
                << role;
            EXPECT_EQ(faulty[role], "");
        }
    }
}

}  // namespace
}  // namespace headroom::workload
