// What keepers save on their reserves, and what frees their disks.
#include "journal/site.h"
#include "journal/tenure.h"
#include "support/known_issue.h"

namespace headroom::journal {
namespace {

constexpr JournalId session_journal = journal_of_session(0, 1ULL << 40);
constexpr JournalId books = journal_of_adapter(0);

struct Firm : Site {
    struct Holder {
        Tenure& tenure;
        NodeId node;
    };

    explicit Firm(std::uint64_t seed) : Site(seed, {.gateways = 1, .shards = 1}) {
        world.run_for(1s);
    }

    Holder take(JournalId journal) {
        Tenure& tenure = run_tool(
            [&](Host& host) { return std::make_unique<Tenure>(host, settings, journal, 0, true); });
        EXPECT_TRUE(world.run_until([&] { return tenure.state() == Tenure::State::held; }, 10s));
        return {tenure, last_tool()};
    }
    bool saves(const Holder& holder, const Buffer& entry) {
        const Index before = holder.tenure.saved();
        holder.tenure.append(world.clock(holder.node), entry);
        return world.run_until([&] { return holder.tenure.saved() > before; }, 1s);
    }
    void set_room(Room room) {
        for (const std::uint32_t index : {0, 1, 2}) disk(keeper(index)).set_room(room);
        world.run_for(20ms);
    }
    auto bulk_segments(std::uint32_t index) {
        return std::ranges::count_if(disk(keeper(index)).snapshot(), [](const auto& file) {
            return file.first.starts_with("bulk") && file.first.ends_with(".log");
        });
    }
};

TEST(FullDisks, OrdersStopFirstThenSessionsAndFillsGoOn) {
    Firm firm(1);
    const JournalId orders = firm.incarnations.front();
    const Firm::Holder client = firm.take(session_journal);
    const Firm::Holder adapter = firm.take(books);
    firm.set_room(Room::on_reserve);
    EXPECT_TRUE(firm.logged("Can't save orders"));
    EXPECT_FALSE(firm.advances(orders, 1s));
    EXPECT_TRUE(firm.saves(client, {1}));
    firm.set_room(Room::reserve_half_spent);
    EXPECT_FALSE(firm.saves(client, {2}));
    EXPECT_TRUE(firm.saves(adapter, {3}));
    EXPECT_TRUE(firm.advances(journal_of_shard(0), 1s));
    firm.set_room(Room::ample);
    EXPECT_TRUE(firm.advances(orders, 1s));
    firm.set_room(Room::reserve_half_spent);
    firm.ledger_node(0)->seal(orders);
    EXPECT_TRUE(firm.world.run_until([&] { return firm.witness.is_sealed(orders); }, 1s));
}

// No keeper can tell which of its entries are needless, so only its writer can free them.
TEST(FullDisks, ASessionThatHasMostOfADiskIsAskedToShortenItself) {
    Firm firm(1);
    const Firm::Holder holder = firm.take(session_journal);
    firm.load.running = false;
    for (std::uint8_t entry = 0; entry < 40; ++entry)
        ASSERT_TRUE(firm.saves(holder, Buffer(8 << 10, entry)));
    firm.set_room(Room::on_reserve);
    firm.world.run_for(3s);
    support::known_issue("sessions_fill_the_disk", holder.tenure.is_rewrite_wanted(),
                         {.right = true, .wrong = false});
}

void free_segments_beside_a_session(std::uint64_t seed) {
    Firm firm(seed);
    sim::World& world = firm.world;
    const JournalId journal = seed % 2 == 0 ? session_journal : books;
    const Firm::Holder holder = firm.take(journal);
    std::vector<Buffer> written;
    for (std::uint8_t entry = 0; entry < 40; ++entry) {
        ASSERT_TRUE(firm.saves(holder, written.emplace_back(50, entry)));
        world.run_for(100ms);
    }
    world.kill(holder.node);
    firm.load.running = false;
    ASSERT_GE(firm.bulk_segments(0), 12);
    const JournalId orders = firm.incarnations.front();
    firm.run_tool([&](Host& host) {
        return make_dropper(host, firm.settings, orders, firm.witness.last_saved(orders));
    });
    // The power fails everywhere, for some seeds while entries are being moved.
    world.run_for(50ms + world.host({}).random() % 600 * 1ms);
    for (const std::uint32_t index : {0, 1, 2}) firm.restart(keeper(index));
    world.run_for(3s);
    for (const std::uint32_t index : {0, 1, 2}) EXPECT_LE(firm.bulk_segments(index), 4);
    EXPECT_EQ(firm.take(journal).tenure.take_earlier(), written);
}

TEST(FullDisks, ASessionWhoseWriterIsDownHoldsNoSegmentBackAndLosesNothing) {
    for_each_seed(10, free_segments_beside_a_session);
}

}  // namespace
}  // namespace headroom::journal
