#include "guest.h"
#include "journal/messages.h"
#include "protocol/labels.h"

namespace headroom::sim {
namespace {

class Flood : public Guest {
protected:
    void watch_journal() {
        world().on_send = [this](NodeId from, NodeId /*to*/, Frame frame) {
            if (from != node || frame.type != journal::Append::type) return true;
            auto append = wire::decode<journal::Append>(frame.body).value();
            for (const Buffer& entry : append.entries) entries_[append.header.first++] = entry;
            return true;
        };
    }
    [[nodiscard]] std::vector<records::Record> journalled() const {
        std::vector<records::Record> all;
        for (const auto& [index, entry] : entries_) {
            EXPECT_TRUE(
                records::visit_entry(entry, [&](const auto& each) { all.push_back(each); }));
        }
        return all;
    }

private:
    std::map<journal::Index, Buffer> entries_;
};

// A gateway that has been paused finds each exchange's whole window of reports waiting.
TEST_F(Flood, MoreReportsInOneTurnThanAnEntryHoldsAreSaved) {
    start();
    const std::uint64_t before = view().journal_bytes;
    ReportBatch batch{.login = connection.incarnation};
    for (; batch.first < 500'000; batch.first += batch.reports.size()) {
        batch.reports.clear();
        while (batch.reports.size() < 4096) {
            const auto serial = world().random().below(1ULL << 40);
            batch.reports.push_back({.token = {batch.login, serial},
                                     .price = {static_cast<std::int64_t>(serial) << 8 | 1},
                                     .quantity = 1'000'000'000,
                                     .kind = ReportKind::busted});
        }
        const Buffer body = wire::encode(batch);
        core->on_message(world().clock(node), {Role::exchange, 0}, {ReportBatch::type, body});
    }
    run_for(300ms);
    EXPECT_GT(view().journal_bytes, before + journal::entry_bytes_max);
    EXPECT_TRUE(core->board().ready(world().clock(node)));
}

TEST_F(Flood, TheJournalCountsTheDenialsThatAFullRingHadNoRoomFor) {
    blueprint.settings.ring_records = 1024;
    start();
    watch_journal();
    const std::array connections{connection, checker().open_connection().value()};
    const std::map<Connection, std::uint64_t> sent{{connections[0], 2000}, {connections[1], 1000}};
    for (std::uint32_t index = 0; index < 3; ++index) world().cut(node, {Role::keeper, index});
    for (int count = 0; count < 3000; ++count) {
        connection = connections[count % 3 / 2];
        ASSERT_NE(checker().check(order(tight, 1000)).verdict, Verdict::approve);
        if (count % 100 == 0) run_for(10ms);
    }
    cluster->apply(Cluster::Fault::heal, node);
    for (int turn = 0; turn < 20; ++turn) {
        run_for(100ms);
        Listener nobody;
        checker().poll(nobody);
    }

    std::map<Connection, std::uint64_t> told;
    std::map<Connection, std::int64_t> last_us;
    for (const records::Record& record : journalled()) {
        const Connection sender{record.token.incarnation, record.connection};
        const std::string note = unpack_labels(record.labels).text;
        told[sender] += 1 + (note.empty() ? 0 : std::stoull(note));
        const std::int64_t gap_us = record.wall_us - std::exchange(last_us[sender], record.wall_us);
        if (note.empty()) continue;
        EXPECT_TRUE(note.ends_with(" earlier denials of this connection have no row")) << note;
        EXPECT_NEAR(gap_us, 210'000, 100);  // The ring was full after 90 of the 300 ms.
    }
    EXPECT_EQ(told, sent);
    EXPECT_EQ(view().unsaved_records, 0U);
}

TEST_F(Flood, AGatewayThatStopsLeavesThatCountInItsRing) {
    blueprint.settings.ring_records = 1024;
    start();
    watch_journal();
    for (int count = 0; count < 1000; ++count) std::ignore = checker().check(order(tight, 1000));
    core->bequeath_cancels();
    run_for(300ms);
    const std::vector<records::Record> all = journalled();
    ASSERT_EQ(all.size(), 898U);
    EXPECT_EQ(unpack_labels(all.back().labels).text,
              "102 earlier denials of this connection have no row");
}

TEST(Omissions, PastTheirLimitConnectionsShareOneCount) {
    gateway::Omissions<std::uint32_t> omissions(1);
    for (std::uint32_t number = 0; number < 26; ++number) {
        omissions.add({Incarnation{1}, number}, number);
    }
    std::map<std::uint32_t, std::string> rows;
    // Every other record finds no room.
    for (bool has_room = false; !omissions.empty();) {
        omissions.hand_over_one([&](std::uint32_t number, std::string_view note) {
            has_room = !has_room;
            EXPECT_TRUE(!has_room || rows.emplace(number, note).second);
            return has_room;
        });
    }
    EXPECT_EQ(rows.size(), 18U);
    EXPECT_EQ(rows.at(16), "");
    EXPECT_EQ(rows.at(25), "8 earlier denials of any connection have no row");
}

}  // namespace
}  // namespace headroom::sim
