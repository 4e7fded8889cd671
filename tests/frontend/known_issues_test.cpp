#include "frontend/fix_rig.h"
#include "lookup/follower.h"
#include "support/known_issue.h"

namespace headroom::frontend {
namespace {

class KnownIssue : public testing::Test, public FixRig {
protected:
    KnownIssue() {
        log_on();
        replies();
    }
    void place() { send('D', "11=a|1=A0|55=XYZ|54=1|40=2|44=99.5|38=10|"); }
    std::string exec_types() {
        std::string types;
        for (Message& message : received()) types += message[150];
        return types;
    }
    void log_on_with_a_reset() {
        sequence = 0;
        log_on("141=Y|");
    }
};

TEST_F(KnownIssue, APendingNewEndsAfterAMachinesLossThoughItsClientNeverAsks) {
    keepers.holds_syncs = true;
    place();
    std::string story = exec_types();
    crash();
    start(102);
    log_on_with_a_reset();
    story += exec_types();
    support::known_issue("pending-new-outlives-a-crash", story, {.right = "A8", .wrong = "A"});
}

TEST_F(KnownIssue, AFillIsToldThoughAnEarlierOneIsInPacksThatWereMoved) {
    place();
    backend->acknowledge();
    replies();
    const OrderId id = backend->checked.at(0).id;
    start(102);
    backend->records[id] = {.fate = Fate::approved, .reclaimed = true, .filled = 2};
    backend->records[id].resting = 5;
    backend->filled_before = 3;
    log_on();
    support::known_issue("old-records-strand-orders", exec_types(), {.right = "FF", .wrong = ""});
}

TEST_F(KnownIssue, AVenuesCancelIsToldThoughTheFormerHolderIsNeverGivenUp) {
    place();
    backend->acknowledge();
    replies();
    const OrderId id = backend->checked.at(0).id;
    start(102);
    backend->records[id] = {Fate::approved};  // The venue has ended it, and told only that holder.
    log_on();
    for (int turn = 0; turn < 100; ++turn) pass(100ms);
    support::known_issue("taken-over-session-hears-no-fills", exec_types(),
                         {.right = "4", .wrong = ""});
}

TEST_F(KnownIssue, AFillFromBeforeTheSealDoesNotWaitForItsOrdersTurn) {
    for (int each = 0; each < 400; ++each)
        send('D', fmt::format("11=o{}|1=A0|55=XYZ|54=1|40=2|44=99.5|38=10|", each));
    backend->acknowledge();
    replies();
    const std::vector<Order> orders = backend->checked;
    questions_max = 4;
    start(102);
    for (const Order& each : orders) backend->records[each.id] = {Fate::approved, true, {}, 10};
    backend->records[orders.back().id].filled = 3;
    log_on();
    support::known_issue("orphans-wait-for-a-round", exec_types(), {.right = "F", .wrong = ""});
}

TEST_F(KnownIssue, AClOrdIdOfASessionWhoseFileIsLostNeverTradesAgain) {
    place();
    reboot();
    keepers.journals.clear();
    start(102);
    log_on_with_a_reset();
    place();
    support::known_issue("fix-session-had-one-copy", backend->checked.size(),
                         {.right = 0, .wrong = 1});
}

TEST_F(KnownIssue, ATradeThatAHungClientsMachineTookComesAgainThoughItsGatewayStoppedFirst) {
    place();
    backend->acknowledge();
    replies();
    pass(5s);
    send('0', "");
    backend->report(1, ReportKind::fill, 4);
    replies();  // Only its machine has this.
    start(102);
    log_on_with_a_reset();
    support::known_issue("hung-client-lost-a-trade", exec_types(), {.right = "F", .wrong = ""});
}

// No instrument had the symbol at the founding.
TEST_F(KnownIssue, ANewGatewayTakesNoStaleListingOfAnImportForTheSymbolsNewHolder) {
    backend->instruments = {{"NEW", "stock"}, {"XYZ", "stock"}};
    backend->listed = {.by_symbol = {{"XYZ", {.isin = "GB1"}}}};
    backend->listed.bind([&](std::string_view symbol) { return backend->find_instrument(symbol); },
                         [](InstrumentId) { return true; });
    send('D', "11=a|1=A0|54=1|40=1|38=1|55=XYZ|48=GB1|22=4|");
    support::known_issue("listing-moves-at-a-restart", exec_types(), {.right = "8", .wrong = "A"});
}

TEST_F(KnownIssue, ACancelBesideAnUnansweredAmendEndsWhileItsGatewayIsOutOfReach) {
    const Token first{Incarnation{7}, 1};
    const Token amend{first.incarnation, 2};
    lookup::Follower follower;
    follower.on_approved({.id = {{first.incarnation, 1}, 1}, .quantity = 10}, {.token = first});
    follower.on_approved({.id = {{first.incarnation, 1}, 2}, .quantity = 12, .replaces = {first}},
                         {.token = amend});
    ScriptedBackend other(8);
    Switchboard switchboard(other, 1);
    for (const std::uint64_t each : {1, 2})
        other.records[{{first.incarnation, 1}, each}] = {Fate::approved};
    bool has_ended = follower.on_report({first, {}, 10, ReportKind::cancelled}, Connection{});
    for (int turn = 0; turn < 20; ++turn) {
        for (const auto& heard : follower.questions(now += 50ms, [](auto) { return true; })) {
            for (const Report& each :
                 follower.on_news(heard, switchboard.follow(permit_of(0), heard)))
                has_ended |= each.kind == ReportKind::cancelled;
        }
    }
    support::known_issue("cancel-waits-for-a-living-gateway", has_ended,
                         {.right = true, .wrong = false});
}

}  // namespace
}  // namespace headroom::frontend
