#include "lookup/inquest.h"

#include <gmock/gmock.h>

#include "protocol/labels.h"
#include "protocol/requests_end.h"
#include "protocol/tagged_serial.h"
#include "support/known_issue.h"

namespace headroom::lookup {
namespace {

using journal::JournalId;
using records::Kind;
using testing::ElementsAre;

constexpr Incarnation dead = make_incarnation(1, 3, 1ULL << 40);
constexpr Incarnation successor = make_incarnation(1, 3, 2ULL << 40);
constexpr AccountId account{0};

// It gives later entries too, but is at its end once it has given those that were there at first.
class ListReader final : public journal::Reader {
public:
    ListReader(const std::vector<Buffer>& entries, journal::Index first, const bool& stalled)
        : entries_(entries), end_(entries.size()), next_(first), stalled_(stalled) {}

    bool on_message(Instant /*now*/, NodeId /*from*/, Frame /*frame*/) override { return false; }
    void on_tick(Instant /*now*/) override {}
    std::optional<journal::Entry> next() override {
        if (stalled_ || next_ > entries_.size()) return std::nullopt;
        for (; entries_[next_ - 1].empty(); ++next_) ++losses_;  // Deleted.
        ++next_;
        return journal::Entry{next_ - 1, entries_[next_ - 2]};
    }
    [[nodiscard]] bool at_end() const override { return !stalled_ && next_ > end_; }
    [[nodiscard]] std::size_t losses() const override { return losses_; }
    [[nodiscard]] bool has_sifted() const override { return false; }
    [[nodiscard]] Duration stalled_for() const override { return {}; }

private:
    const std::vector<Buffer>& entries_;
    std::size_t end_;
    journal::Index next_;
    const bool& stalled_;
    std::size_t losses_ = 0;
};

class Inquests : public testing::Test {
protected:
    Inquests() { to_shard(records::Joined{dead}); }

    void to_journal(Incarnation writer, Kind kind, std::uint64_t sequence,
                    Reason reason = Reason::none) {
        to_journal(writer, record(kind, sequence, reason), sequence);
    }
    void to_journal(Incarnation writer, const records::Record& record, std::uint64_t last_serial) {
        records::EntryWriter entry;
        entry.begin(writer);
        entry.add(record);
        const Bytes bytes = entry.finish(last_serial);
        journals[journal::journal_of(writer)].emplace_back(bytes.begin(), bytes.end());
    }
    static records::Record record(Kind kind, std::uint64_t sequence, Reason reason = Reason::none) {
        return {.kind = kind,
                .reason = reason,
                .token = token(sequence),
                .connection = 1,
                .sequence = sequence,
                .account = account,
                .quantity = 10};
    }
    void amend(std::uint64_t serial, std::uint64_t replaces) {
        records::Record approval = record(Kind::approval, serial);
        approval.replaces = replaces;
        to_journal(dead, approval, serial);
    }
    template <class Record>
    void to_shard(const Record& record) {
        auto& entries = journals[journal::journal_of_shard(0)];
        records::put_record(entries.emplace_back(1, records::shard_format), record);
    }
    void drop(DropKind kind, std::uint64_t serial, std::uint64_t id, std::int32_t quantity,
              std::uint32_t exchange = 0) {
        to_shard(records::Dropped{
            exchange, {{token(serial), Price{2'000'000}, id, account, {}, quantity, 1, kind}}});
    }
    void reclaim() {
        to_shard(records::Sealed{dead});
        for (const std::uint32_t exchange : {0, 1}) drop(DropKind::login_closed, 0, 0, 0, exchange);
    }
    static Token token(std::uint64_t serial) { return {dead, serial, Money{5}}; }

    Outcome ask(std::uint64_t sequence, bool vouched = false, AccountId about = account) {
        return ask({{{dead, 1}, sequence}, about, vouched}).outcome;
    }
    Reply ask(const Question& question) {
        for (int turn = 0; turn < 10; ++turn) {
            inquest.ask(question);
            EXPECT_TRUE(inquest.on_tick(now += 100ms));
        }
        return inquest.ask(question);
    }

    Settings settings;
    std::map<JournalId, std::vector<Buffer>> journals;
    std::map<JournalId, bool> stalled;
    Instant now;
    Inquest inquest{settings, dead,
                    [this](JournalId journal, journal::Index first, const journal::Sieve&) {
                        return std::make_unique<ListReader>(journals[journal], first,
                                                            stalled[journal]);
                    },
                    /*searches_max=*/8};
};

TEST_F(Inquests, ASavedAnswerIsGivenAtOnceButOnlyForItsAccount) {
    to_journal(dead, Kind::approval, 1);
    to_journal(dead, Kind::denial, 2, Reason::no_headroom);
    EXPECT_EQ(ask(2).answer.reason, Reason::no_headroom);
    EXPECT_EQ(ask(1).fate, Fate::approved);
    EXPECT_EQ(ask(1).answer.token, token(1));
    EXPECT_EQ(ask(1, false, AccountId{3}).fate, Fate::unknown);
}

TEST_F(Inquests, TheOrdersThatTradeOrEndAfterTheSealAreListedOnce) {
    drop(DropKind::fill, 1, 1, 2);
    reclaim();
    drop(DropKind::resting, 2, 0, 10), drop(DropKind::resting, 3, 0, 10);
    ask(1);
    EXPECT_THAT(inquest.changes_from(0).changed, ElementsAre());
    drop(DropKind::fill, 3, 2, 4), drop(DropKind::released, 2, 0, 10);
    ask(1);
    const Reply reply = inquest.changes_from(0);
    EXPECT_THAT(reply.changed, ElementsAre(3, 2));
    EXPECT_THAT(inquest.changes_from(reply.changes_end).changed, ElementsAre());
    EXPECT_THAT(inquest.changes_from(99).changed, ElementsAre(3, 2));
}

TEST_F(Inquests, AnOrderWaitsOnlyForItsOwnExchangeThoughNothingHasTradedThere) {
    to_journal(dead, Kind::approval, 1);
    to_shard(records::Sealed{dead});
    drop(DropKind::login_closed, 0, 0, 0, 0);
    const auto about = [](std::uint64_t sequence, std::optional<InstrumentId> instrument) {
        return Question{.id = {{dead, 1}, sequence}, .account = account, .instrument = instrument};
    };
    inquest.ask(about(1, {}), [](InstrumentId id) { return raw(id); });
    EXPECT_TRUE(ask(about(1, {})).outcome.reclaimed);
    EXPECT_EQ(ask(about(2, InstrumentId{0})).outcome.fate, Fate::absent);
    EXPECT_EQ(ask(about(3, InstrumentId{1})).outcome.fate, Fate::unknown);
    EXPECT_EQ(ask(about(4, {})).outcome.fate, Fate::unknown);
}

TEST_F(Inquests, NothingIsAbsentUntilEveryExchangeHasClosedTheLogin) {
    EXPECT_EQ(ask(1).fate, Fate::unknown);
    to_shard(records::Sealed{dead});
    drop(DropKind::login_closed, 0, 0, 0, 0);
    EXPECT_EQ(ask(1).fate, Fate::unknown);
    drop(DropKind::login_closed, 0, 0, 0, 1);
    EXPECT_EQ(ask(1).fate, Fate::absent);
}

TEST_F(Inquests, AnOrderIsFollowedOnceItsOwnExchangeHasClosedTheLogin) {
    to_journal(dead, Kind::approval, 1);
    records::Record elsewhere = record(Kind::approval, 2);
    elsewhere.instrument = InstrumentId{1};
    to_journal(dead, elsewhere, 2);
    to_shard(records::Sealed{dead});
    drop(DropKind::resting, 1, 0, 10);
    EXPECT_FALSE(ask(1).reclaimed);
    drop(DropKind::login_closed, 0, 0, 0);
    drop(DropKind::fill, 1, 1, 4);
    const Outcome outcome =
        ask({.id = {{dead, 1}, 1}, .account = account, .with_amends = true}).outcome;
    EXPECT_TRUE(outcome.reclaimed);
    EXPECT_EQ(outcome.resting, 6);
    EXPECT_FALSE(ask(2).reclaimed);
    EXPECT_EQ(ask(3).fate, Fate::unknown);
}

TEST_F(Inquests, AnApprovalSavedJustBeforeTheSealIsNotMissed) {
    EXPECT_EQ(ask(1).fate, Fate::unknown);
    stalled[journal::journal_of(dead)] = true;
    to_journal(dead, Kind::approval, 1);
    reclaim();
    EXPECT_EQ(ask(1).fate, Fate::unknown);
    stalled.at(journal::journal_of(dead)) = false;
    EXPECT_EQ(ask(1).fate, Fate::approved);
}

TEST_F(Inquests, AnOrderThatOnlyAnExchangeKnewIsApprovedAndFollowed) {
    drop(DropKind::fill, 7, 1, 3);
    drop(DropKind::unsaved, 7, 1, 10);
    drop(DropKind::resting, 7, 0, 7);
    reclaim();
    EXPECT_EQ(ask(1).answer.token, token(7));
    EXPECT_EQ(ask(1).resting, 7);
    drop(DropKind::fill, 7, 2, 2);
    drop(DropKind::fill, 7, 2, 2);
    EXPECT_EQ(ask(1).resting, 5);
    drop(DropKind::released, 7, 0, 5);
    EXPECT_EQ(ask(1).resting, 0);
    EXPECT_EQ(ask(1).filled, 5);
    EXPECT_EQ(ask(1).average_price, Price{2'000'000});
}

TEST_F(Inquests, AnOrderThatOnlyItsVenueKnewIsFoundByItsTokenAndNeverCalledAbsent) {
    const DropEvent unsaved{.token = token(7),
                            .id = 7,
                            .quantity = 10,
                            .connection = unknown_connection,
                            .kind = DropKind::unsaved};
    to_shard(records::Dropped{0, {unsaved}});
    drop(DropKind::resting, 7, 0, 10);
    reclaim();
    EXPECT_EQ(ask(1).fate, Fate::unknown);
    EXPECT_EQ(ask({.id = {{dead, 1}, 1}, .account = account, .token = token(7)}).outcome.resting,
              10);
    EXPECT_EQ(ask({.id = {{dead, 1}, 2}, .account = account, .token = token(8)}).outcome.fate,
              Fate::absent);
}

TEST_F(Inquests, AnOrderDoesNotEndAheadOfItsLateFill) {
    to_journal(dead, Kind::approval, 1);
    drop(DropKind::resting, 1, 0, 10);
    reclaim();
    drop(DropKind::released, 1, 0, 9);
    EXPECT_EQ(ask(1).resting, 1);
    drop(DropKind::fill, 1, 1, 1);
    EXPECT_EQ(ask(1).resting, 0);
    EXPECT_EQ(ask(1).filled, 1);
}

TEST_F(Inquests, AnAbsentOrderStaysSoWhenItsRingIsSalvagedLater) {
    reclaim();
    EXPECT_EQ(ask(1).fate, Fate::absent);
    to_shard(records::Joined{successor});
    to_journal(successor, Kind::approval, 1);
    to_journal(successor, Kind::approval, 2);
    EXPECT_EQ(ask(1).fate, Fate::absent);
    EXPECT_EQ(ask(2).fate, Fate::absent);
}

TEST_F(Inquests, AHeldApprovalIsUnknownUntilItsJournalSaysWhichWayItWent) {
    settings.answer_when = AnswerWhen::saved;
    for (const std::uint64_t serial : {1, 2}) to_journal(dead, record(Kind::approval, serial), 0);
    EXPECT_EQ(ask(1, /*vouched=*/true).fate, Fate::unknown);
    to_journal(dead, record(Kind::voided, 2), 2);
    EXPECT_EQ(ask(1).fate, Fate::approved);
    EXPECT_EQ(ask(2).answer.reason, Reason::deadline_passed);
}

TEST_F(Inquests, AnApprovalStillHeldAtTheSealIsApprovedOnlyIfAnExchangeGotIt) {
    settings.answer_when = AnswerWhen::copied;
    for (const std::uint64_t serial : {1, 2}) to_journal(dead, record(Kind::approval, serial), 0);
    drop(DropKind::unsaved, 1, 1, 10);
    reclaim();
    EXPECT_EQ(ask(1).fate, Fate::approved);
    EXPECT_EQ(ask(2).fate, Fate::unsent);
    to_shard(records::Joined{successor});
    to_journal(successor, Kind::voided, 2);
    EXPECT_EQ(ask(2).fate, Fate::unsent);
}

TEST_F(Inquests, TheAmendsThatTookEffectAreFoundInTheJournalAndAtTheExchanges) {
    to_journal(dead, Kind::approval, 1);
    EXPECT_EQ(ask(1).fate, Fate::approved);
    amend(2, 1);  // The exchange rejected this one.
    amend(3, 1);
    to_journal(dead, Kind::approval, 4);
    amend(5, 4);
    const Question question{.id = {{dead, 1}, 1}, .account = account, .with_amends = true};
    EXPECT_EQ(ask(question).outcome.fate, Fate::unknown);

    DropEvent unsaved{.token = token(6), .id = 6, .quantity = 30, .connection = 1};
    unsaved.kind = DropKind::unsaved;
    unsaved.replaces = 3;
    to_shard(records::Dropped{0, {unsaved}});
    drop(DropKind::resting, 5, 0, 10);
    drop(DropKind::resting, 6, 0, 30);
    reclaim();
    const std::vector<Amendment> amends = ask(question).amends;
    ASSERT_EQ(amends.size(), 2U);
    EXPECT_EQ(amends[0].token, token(3));
    EXPECT_EQ(amends[1].id.sequence, 6U);
    EXPECT_EQ(amends[1].quantity, 30);
}

TEST_F(Inquests, AQuestionAboutAnotherShardsAccountHidesNothing) {
    settings.topology.shards = 2;
    drop(DropKind::unsaved, 7, 1, 10);
    reclaim();
    EXPECT_EQ(ask(1, false, AccountId{1}).fate, Fate::unknown);
    EXPECT_EQ(ask(1).fate, Fate::approved);
}

TEST_F(Inquests, AnIdThatMayHaveBeenDeletedIsNotCalledAbsent) {
    to_journal(dead, Kind::approval, 1);
    to_journal(dead, Kind::approval, 2);
    journals[journal::journal_of(dead)].front().clear();
    reclaim();
    EXPECT_EQ(ask(1).fate, Fate::unknown);
    EXPECT_EQ(ask(2).fate, Fate::approved);
}

class OldOrder : public Inquests {
protected:
    OldOrder() {
        journals[journal::journal_of(dead)].emplace_back();
        to_journal(dead, Kind::approval, 2);
    }
    void fill(std::int32_t quantity) {
        DropEvent event{.token = token(1), .id = ++fills_, .quantity = quantity};
        event.set_filled_before(std::exchange(filled_, filled_ + quantity));
        event.set_generation(0);
        to_shard(records::Dropped{0, {event}});
    }
    void end_gateway(std::int32_t resting) {
        to_shard(records::Sealed{dead});
        drop(DropKind::resting, 1, 0, resting);
        for (const std::uint32_t exchange : {0, 1}) drop(DropKind::login_closed, 0, 0, 0, exchange);
    }
    void move_packs_away() {
        for (Buffer& entry : journals[journal::journal_of_shard(0)]) entry.clear();
    }
    Reply followed(std::optional<Quantity> rested = {}) {
        return ask({.id = {{dead, 1}, 1},
                    .account = account,
                    .with_amends = true,
                    .token = token(1),
                    .with_trades = true,
                    .rested = rested});
    }
    static auto trade(ReportKind kind, std::int32_t quantity, std::uint8_t continues = 0) {
        return testing::AllOf(testing::Field(&Report::kind, kind),
                              testing::Field(&Report::quantity, quantity),
                              testing::Field(&Report::continues, continues));
    }

private:
    std::uint64_t fills_ = 0;
    Quantity filled_ = 0;
};

TEST_F(OldOrder, IsFollowedByItsTokenOnceItsApprovalIsDeleted) {
    fill(2);
    end_gateway(8);
    fill(3);
    const Outcome outcome = followed().outcome;
    EXPECT_EQ(outcome.fate, Fate::approved);
    EXPECT_TRUE(outcome.reclaimed);
    EXPECT_EQ(outcome.filled, 5);
    EXPECT_EQ(outcome.resting, 5);
    EXPECT_EQ(ask(1).fate, Fate::unknown) << "to one who has no token";
}

TEST_F(OldOrder, IsFollowedOnceItsPacksAreMovedAway) {
    fill(2);
    move_packs_away();
    end_gateway(8);
    fill(3);
    const Reply reply = followed();
    EXPECT_TRUE(reply.outcome.reclaimed);
    EXPECT_EQ(reply.outcome.resting, 5);
    EXPECT_EQ(reply.filled_before, 2);
    EXPECT_THAT(reply.trades, ElementsAre(trade(ReportKind::fill, 3)));
    EXPECT_FALSE(ask(2).reclaimed) << "to one who would take what is left for all of its fills";
}

TEST_F(OldOrder, IsFollowedOnceTheExchangesListIsMovedAwayToo) {
    fill(2);
    end_gateway(8);
    move_packs_away();
    fill(3);
    EXPECT_EQ(followed().outcome.fate, Fate::unknown) << "to one who never knew that it rested";
    const Reply reply = followed(8);
    EXPECT_GT(reply.outcome.resting, 0);
    EXPECT_EQ(reply.filled_before, 2);
    EXPECT_THAT(reply.trades, ElementsAre(trade(ReportKind::fill, 3)));
    drop(DropKind::released, 1, 0, 5);
    const Outcome last = followed(5).outcome;
    EXPECT_TRUE(last.reclaimed);
    EXPECT_EQ(last.resting, 0);
}

TEST_F(OldOrder, HasItsBustsAndCorrectionsListedAmongItsFills) {
    fill(2);
    fill(4);
    end_gateway(4);
    drop(DropKind::busted, 1, 0, 2);
    drop(DropKind::superseded, 1, 0, 4);
    fill(1);
    drop(DropKind::corrected, 1, 0, 4);
    EXPECT_THAT(followed().trades,
                ElementsAre(trade(ReportKind::fill, 2), trade(ReportKind::fill, 4),
                            trade(ReportKind::busted, 2), trade(ReportKind::busted, 4, 1),
                            trade(ReportKind::fill, 1, 1), trade(ReportKind::corrected, 4)));
}

TEST_F(Inquests, AnAmendThatTheVenueAnswersLateIsNoTrade) {
    to_journal(dead, Kind::approval, 1);
    drop(DropKind::amend_pending, 1, 0, 5);
    reclaim();
    const Question question{.id = {{dead, 1}, 1}, .account = account, .with_trades = true};
    EXPECT_EQ(ask(question).late_answer, LateAnswer::awaited);
    drop(DropKind::amended, 1, 0, 5);
    EXPECT_EQ(ask(question).late_answer, LateAnswer::amended);
    EXPECT_TRUE(ask(question).trades.empty());
}

TEST_F(Inquests, AnAmendThatTheVenueTookInTimeWasInForceThoughItsOrderHasEnded) {
    to_journal(dead, Kind::approval, 1);
    to_shard(records::Dropped{0,
                              {{.token = token(1),
                                .account = account,
                                .quantity = 5,
                                .connection = DropEvent::ordinary,
                                .kind = DropKind::amended}}});
    reclaim();
    const Reply reply =
        ask(Question{.id = {{dead, 1}, 1}, .account = account, .with_trades = true});
    EXPECT_EQ(reply.late_answer, LateAnswer::was_in_force);
    EXPECT_EQ(reply.outcome.resting, 0);
}

TEST_F(Inquests, TheLivingIncarnationCanVouchForAnAbsence) {
    EXPECT_EQ(ask(1, true).fate, Fate::absent);
}

TEST_F(Inquests, AnOlderJournalMayVoidAnApprovalThatItsHeaderCovers) {
    settings.answer_when = AnswerWhen::saved;
    for (std::uint64_t serial = 1; serial < 1000; ++serial)
        to_journal(dead, Kind::approval, serial);
    to_journal(dead, record(Kind::voided, 1), 1000);
    reclaim();
    EXPECT_EQ(ask(1).answer.reason, Reason::deadline_passed);
}

TEST_F(Inquests, AnsweredSearchesGiveWayToNewOnes) {
    for (std::uint64_t serial = 1; serial <= 20; ++serial) to_journal(dead, Kind::approval, serial);
    for (std::uint64_t turn = 0; turn < 40; ++turn)
        EXPECT_EQ(ask(turn % 20 + 1).fate, Fate::approved);
}

TEST_F(Inquests, ASuccessorsSalvageNamesAnOrderThatOnlyItsVenueKnew) {
    to_shard(records::Dropped{0,
                              {{.token = token(7),
                                .id = 7,
                                .quantity = 10,
                                .connection = unknown_connection,
                                .kind = DropKind::unsaved}}});
    drop(DropKind::fill, 7, 1, 10);
    reclaim();
    EXPECT_EQ(ask(8).fate, Fate::unknown);
    to_shard(records::Joined{successor});
    for (const std::uint64_t serial : {7, 8}) to_journal(successor, Kind::approval, serial);
    EXPECT_EQ(ask(7).fate, Fate::approved);
    EXPECT_EQ(ask(7).filled, 10);
    EXPECT_EQ(ask(8).fate, Fate::absent);
}

TEST_F(Inquests, ALoginThatLacksTheAccountHearsOnlyOfWhatItSent) {
    records::Record approval = record(Kind::approval, 1);
    approval.labels = pack({.client = "desk"});
    to_journal(dead, approval, 1);
    drop(DropKind::fill, 1, 1, 4);
    reclaim();
    Question question{
        .id = {{dead, 1}, 1}, .token = token(1), .with_trades = true, .sender = "desk"};
    EXPECT_EQ(ask(question).outcome.filled, 4);
    question.sender = "another";
    EXPECT_EQ(ask(question).outcome.fate, Fate::unknown);
}

TEST_F(Inquests, AnOrderIsFollowedWithoutItsAccountThoughAnotherShardIsSilent) {
    settings.topology.shards = 2;
    to_journal(dead, Kind::approval, 1);
    drop(DropKind::unsaved, 2, 2, 10);
    drop(DropKind::fill, 2, 1, 4);
    reclaim();
    const auto follow = [&](std::uint64_t serial) {
        return ask({.id = {{dead, 1}, serial},
                    .account = any_account,
                    .token = token(serial),
                    .with_trades = true})
            .outcome;
    };
    EXPECT_TRUE(follow(1).reclaimed);
    EXPECT_EQ(follow(2).filled, 4);
    EXPECT_EQ(follow(3).fate, Fate::unknown);
}

// The ring is lost, so no successor has salvaged the approval.
TEST_F(Inquests, AnOrderThatOnlyItsVenueKnewIsFoundByItsId) {
    to_shard(records::Dropped{0,
                              {{.token = token(7),
                                .id = with_tag(7, tag_of(1, 3)),
                                .quantity = 10,
                                .connection = unknown_connection,
                                .kind = DropKind::unsaved}}});
    drop(DropKind::fill, 7, 1, 10);
    reclaim();
    EXPECT_EQ(ask(3).fate, Fate::approved);
    EXPECT_EQ(ask(3).filled, 10);
    EXPECT_EQ(ask(7).fate, Fate::absent);
}

}  // namespace
}  // namespace headroom::lookup
