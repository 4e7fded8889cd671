#include "frontend/conversation.h"

#include <gtest/gtest.h>

#include "frontend/scripted_backend.h"

namespace headroom::frontend {
namespace {

class Conversations : public testing::Test, public Session {
protected:
    Conversations() {
        EXPECT_TRUE(conversation.join());
        conversation.attach(*this, 0);
    }

    client::Answered submit(std::uint64_t sequence) {
        output.clear();
        conversation.submit({.id = {conversation.connection(), sequence}, .quantity = 1}, {});
        client::Answered answer;
        Bytes in = output;
        client::take_frame<client::Answered>(in, [&](const auto& message) { answer = message; });
        return answer;
    }
    Fate fate_of(std::uint64_t sequence) {
        return conversation.inquire({backend.life, sequence, conversation.connection().number})
            .fate;
    }

    bool on_input(Instant /*now*/, Bytes& /*in*/) override { return false; }
    void on_tick(Instant /*now*/) override {}
    [[nodiscard]] bool logged_in() const override { return true; }

    ScriptedBackend backend{101};
    Switchboard switchboard{backend, 1};
    Permit permit{test_clients[0], backend};
    Conversation conversation{switchboard, permit};
};

TEST_F(Conversations, ARepeatedIdGetsItsFirstAnswerAndNoSecondCheck) {
    const client::Answered first = submit(1);
    submit(2);
    const client::Answered again = submit(1);
    EXPECT_EQ(again.token, first.token);
    EXPECT_EQ(again.repeated, 1);
    EXPECT_EQ(backend.checked.size(), 2);
}

TEST(Permits, ANameAllowsItsAccountAndNoOtherHolderOfThePlace) {
    ScriptedBackend backend{101};
    Permit permit{{.accounts = {"A1"}}, backend};
    const AccountId successor = full_id(AccountId{1}, 1);
    EXPECT_TRUE(permit.allows(AccountId{1}));
    EXPECT_FALSE(permit.allows(successor));
    backend.generation = 1;
    EXPECT_TRUE(permit.allows(successor));
    EXPECT_FALSE(permit.allows(AccountId{1}));
}

TEST_F(Conversations, AnIdThatWasCalledAbsentIsNeverChecked) {
    EXPECT_EQ(fate_of(5), Fate::absent);
    EXPECT_EQ(submit(5).reason, Reason::id_too_old);
    EXPECT_TRUE(backend.checked.empty());
}

TEST_F(Conversations, AnApprovalIsNotReportedBeforeItIsSaved) {
    submit(1);
    EXPECT_EQ(fate_of(1), Fate::unknown);
    backend.acknowledge();
    switchboard.poll();
    EXPECT_EQ(fate_of(1), Fate::approved);
}

TEST_F(Conversations, AHeldApprovalIsLeftToTheRecords) {
    backend.is_strict = true;
    submit(1);
    backend.acknowledge();
    switchboard.poll();
    EXPECT_EQ(fate_of(1), Fate::unknown);
    backend.records[{conversation.connection(), 1}] = {.fate = Fate::approved};
    EXPECT_EQ(fate_of(1), Fate::approved);
}

TEST_F(Conversations, WhatTheNextIncarnationSalvagesIsNotAcknowledged) {
    submit(1);
    backend.acknowledge();
    backend.restart(102);
    output.clear();
    switchboard.poll();
    Bytes in = output;
    EXPECT_EQ(client::take_frame<client::Goodbye>(in, [](const auto&) {}), client::Parsed::handled);
}

TEST_F(Conversations, AForgottenIdIsLeftToTheRecords) {
    for (std::uint64_t sequence = 1; sequence <= Conversation::answers_max + 1; ++sequence)
        submit(sequence);
    EXPECT_EQ(fate_of(1), Fate::unknown);
    backend.records[{conversation.connection(), 1}] = {.fate = Fate::approved};
    EXPECT_EQ(fate_of(1), Fate::approved);
}

TEST_F(Conversations, AResumedConnectionIsToldWhatIsSaved) {
    submit(1);
    conversation.detach(*this, {});
    backend.acknowledge();
    switchboard.poll();
    output.clear();
    conversation.attach(*this, 0);
    std::uint64_t saved = 0;
    for (Bytes in = output; !in.empty();)
        client::take_frame<client::Acknowledged>(in,
                                                 [&](const auto& each) { saved = each.serial; });
    EXPECT_EQ(saved, 1);
}

TEST(Permits, AListedNameMeansItsPresentHolder) {
    ScriptedBackend backend{101};
    Permit permit{{.accounts = {"A1"}}, backend};
    EXPECT_TRUE(permit.allows(AccountId{1}));
    backend.rename(1, "OTHER");
    EXPECT_FALSE(permit.allows(AccountId{1}));
    backend.rename(2, "A1");
    EXPECT_TRUE(permit.allows(AccountId{2}));
}

}  // namespace
}  // namespace headroom::frontend
