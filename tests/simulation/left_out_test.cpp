// A ledger on a journal that release 4b40c14 began.
#include <gmock/gmock.h>

#include "journal/keeper.h"
#include "journal/memory_disk.h"
#include "ledger/books/books.h"
#include "ledger/node.h"
#include "records/v1/layout.h"
#include "simulation/disk_node.h"
#include "world/world.h"

namespace headroom::sim {
namespace {

namespace v1 = records::v1;
using Held = std::map<std::uint32_t, std::uint32_t>;

constexpr NodeId ledger_0{Role::ledger, 0};
constexpr NodeId tool{Role::tool, 0};

Buffer entry_of(const v1::ShardRecord& record) {
    Buffer entry{v1::format, static_cast<std::uint8_t>(record.index())};
    std::visit([&](const auto& each) { wire::put(entry, each); }, record);
    return entry;
}

Buffer fill(std::uint64_t id, std::uint32_t account, std::uint32_t instrument) {
    const v1::DropEvent event{.price = {100'000'000},
                              .id = id,
                              .account = account,
                              .instrument = instrument,
                              .quantity = 10};
    return entry_of(v1::Dropped{.events = {event}});
}

// Leads the shard, and appends these entries.
class OldLedger final : public Node, journal::StateMachine {
public:
    OldLedger(Host& host, const Settings& settings, std::vector<Buffer> entries)
        : entries_(std::move(entries)),
          replica_(journal::make_replica(host, disk_, settings, 0, 0, *this)) {}

    void on_message(Instant now, NodeId from, Frame frame) override {
        replica_->on_message(now, from, frame);
    }
    Instant on_tick(Instant now) override {
        disk_.advance(now);
        replica_->on_tick(now);
        while (leads_ && next_ < entries_.size()) replica_->append(now, entries_[next_++]);
        return now + 1ms;
    }

private:
    void apply(Instant /*now*/, journal::Index /*index*/, Bytes /*entry*/) override {}
    bool checkpoint_part(std::size_t /*part*/, Buffer& /*out*/) const override { return true; }
    void restore(Instant /*now*/, Bytes /*checkpoint*/) override {}
    void on_elected(Instant /*now*/, std::uint64_t /*epoch*/) override { leads_ = true; }
    void on_deposed() override { leads_ = false; }

    std::vector<Buffer> entries_;
    std::size_t next_ = 0;
    bool leads_ = false;
    journal::MemoryDisk disk_;
    std::unique_ptr<journal::Replica> replica_;
};

class LeftOutFills : public testing::Test {
protected:
    LeftOutFills() {
        std::ignore = firm_.add(
            Instrument{"OLD", "tools", {.scan_range = 0.1, .opening_price = price_near(100)}});
        for (const char* name : {"EARLY", "SOUND"}) {
            std::ignore = firm_.add(Account{.name = name, .desk = "D"});
        }
        world_.on_log = [&](NodeId, Severity, std::string_view text) { log_.emplace_back(text); };
        world_.on_send = [&](NodeId, NodeId, Frame frame) {
            if (frame.type == ShardView::type) view_ = wire::decode<ShardView>(frame.body);
            if (frame.type == AccountView::type) accounts_ = wire::decode<AccountView>(frame.body);
            return true;
        };
        for (std::uint32_t index = 0; index < disks_.size() - 1; ++index) {
            world_.add({Role::keeper, index}, [this, index](Host& host) {
                return std::make_unique<DiskNode>(
                    disks_[index], journal::make_keeper(host, disks_[index], settings_, index,
                                                        {64 << 10, 256 << 10}));
            });
        }
    }

    // Instrument 1 and account 2 are imported after their first fills.
    static std::vector<Buffer> old_entries() {
        const v1::Contract contract{
            .underlying = 1, .multiplier = 1, .scan_range = 0.1, .opening_price = {100'000'000}};
        return {entry_of(v1::AccountOpened{.account = 0}),
                entry_of(v1::AccountOpened{.account = 1}),
                fill(1, 0, 1),
                fill(2, 1, 0),
                fill(3, 2, 0),
                entry_of(v1::Command{.id = 1,
                                     .kind = raw(CommandKind::add_instruments),
                                     .target = 1,
                                     .instruments = {{"NEW", "tools", contract}}}),
                entry_of(v1::Command{.id = 2,
                                     .kind = raw(CommandKind::add_accounts),
                                     .target = 2,
                                     .accounts = {{.name = "LATE", .desk = "D"}}}),
                entry_of(v1::AccountOpened{.account = 2}),
                fill(4, 1, 1),
                fill(2, 1, 7)};  // A repeat, whatever it says.
    }

    void upgrade() {
        world_.add(ledger_0, [this](Host& host) -> std::unique_ptr<Node> {
            if (!std::exchange(is_upgraded_, true)) {
                return std::make_unique<OldLedger>(host, settings_, old_entries());
            }
            return std::make_unique<DiskNode>(
                disks_[3], ledger::make_node(host, disks_[3], settings_, firm_, 0));
        });
        world_.run_for(1s);
        restart();
    }

    void restart() {
        world_.kill(ledger_0);
        disks_[3].power_loss();
        world_.start(ledger_0);
        world_.run_for(2s);
    }

    Held held() {
        view_.reset();
        world_.host(tool).send(ledger_0, ShardQuery{});
        EXPECT_TRUE(world_.run_until([&] { return view_.has_value(); }, 1s));
        Held counts;
        for (const AccountNote& note : view_.value_or(ShardView{}).notes) {
            counts[raw(note.account)] = note.held_fills;
        }
        return counts;
    }

    Reference firm_;
    Settings settings_{.topology = {.ledgers = 1, .shards = 1}};
    std::array<journal::MemoryDisk, 4> disks_;
    std::vector<std::string> log_;
    std::optional<ShardView> view_;
    std::optional<AccountView> accounts_;
    bool is_upgraded_ = false;
    World world_{1};
};

TEST_F(LeftOutFills, StopTheirAccountsOnceUntilEachIsRevived) {
    upgrade();
    EXPECT_EQ(held(), (Held{{0, 1}, {2, 1}}));
    EXPECT_THAT(log_, testing::Contains(testing::HasSubstr(
                          "left out fill 1: account EARLY bought 10 of instrument NEW at 100")));
    restart();
    EXPECT_EQ(held(), (Held{{0, 1}, {2, 1}}));

    world_.run_for(10s);  // It takes no revive while it waits for a risk worker.
    world_.host(tool).send(ledger_0, CommandRequest{.command = {.id = 9,
                                                                .kind = CommandKind::revive,
                                                                .scope = Scope::account,
                                                                .who = "desk",
                                                                .why = "the statement had it"}});
    world_.run_for(100ms);
    restart();
    EXPECT_EQ(held(), (Held{{2, 1}}));
    world_.host(tool).send(ledger_0, AccountQuery{.accounts = {AccountId{0}}});
    ASSERT_TRUE(world_.run_until([&] { return accounts_.has_value(); }, 1s));
    EXPECT_THAT(accounts_.value_or(AccountView{}).accounts.at(0).positions, testing::IsEmpty());
}

TEST_F(LeftOutFills, AreSoughtFromACheckpointThatDoesNotSayButNotTwice) {
    // The shortest start that opens is what the earliest checkpoints had.
    const auto restored = [&](const ledger::Books& books, bool is_earliest) {
        Buffer bytes;
        for (std::size_t part = 0; !books.checkpoint_part(part, bytes); ++part) continue;
        if (is_earliest) bytes.front() = 4;  // The last format that may end early.
        for (std::size_t size = is_earliest ? 1 : bytes.size(); size <= bytes.size(); ++size) {
            ledger::Books copy(settings_, 0, firm_);
            if (!copy.restore(Bytes(bytes).first(size))) continue;
            EXPECT_EQ(size < bytes.size(), is_earliest);
            return copy.may_lack_old_fills();
        }
        throw std::runtime_error("the checkpoint does not open");
    };
    ledger::Books books(settings_, 0, firm_);
    const auto apply = [&](const auto& record) { books.apply(record); };
    ASSERT_TRUE(records::for_each_record(fill(1, 1, 0), apply));
    EXPECT_FALSE(restored(books, /*is_earliest=*/true));
    ASSERT_TRUE(records::for_each_record(fill(2, 0, 1), apply));
    EXPECT_TRUE(restored(books, /*is_earliest=*/true));
    EXPECT_TRUE(restored(books, /*is_earliest=*/false));
    books.apply(records::LeftOutHeld{{AccountId{0}}});
    EXPECT_FALSE(restored(books, /*is_earliest=*/false));
}

}  // namespace
}  // namespace headroom::sim
