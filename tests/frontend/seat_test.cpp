#include "frontend/seat.h"

#include <gtest/gtest.h>

#include "frontend/scripted_backend.h"

namespace headroom::frontend {
namespace {

class Seats : public testing::Test, public Session {
protected:
    Seats() {
        EXPECT_TRUE(seat.join());
        seat.attach(*this, 0);
    }

    client::Answered submit(std::uint64_t sequence) {
        output.clear();
        seat.submit({.id = {seat.connection(), sequence}, .quantity = 1}, {});
        client::Answered answer;
        Bytes in = output;
        client::take_frame<client::Answered>(in, [&](const auto& message) { answer = message; });
        return answer;
    }
    Fate fate_of(std::uint64_t sequence) {
        return seat.inquire({backend.life, sequence, seat.connection().number}).fate;
    }

    bool on_input(Instant /*now*/, Bytes& /*in*/) override { return false; }
    void on_tick(Instant /*now*/) override {}
    [[nodiscard]] bool logged_in() const override { return true; }

    ScriptedBackend backend{101};
    Router router{backend, 1};
    Permit permit{test_clients[0], backend};
    Seat seat{router, permit};
};

TEST_F(Seats, ARepeatedIdGetsItsFirstAnswerAndNoSecondCheck) {
    const client::Answered first = submit(1);
    submit(2);
    const client::Answered again = submit(1);
    EXPECT_EQ(again.token, first.token);
    EXPECT_EQ(again.repeated, 1);
    EXPECT_EQ(backend.checked.size(), 2);
}

TEST_F(Seats, AnIdThatWasCalledAbsentIsNeverChecked) {
    EXPECT_EQ(fate_of(5), Fate::absent);
    EXPECT_EQ(submit(5).reason, Reason::id_too_old);
    EXPECT_TRUE(backend.checked.empty());
}

TEST_F(Seats, AnApprovalIsNotReportedBeforeItIsSaved) {
    submit(1);
    EXPECT_EQ(fate_of(1), Fate::unknown);
    backend.acknowledge();
    router.poll();
    EXPECT_EQ(fate_of(1), Fate::approved);
}

TEST_F(Seats, AHeldApprovalIsLeftToTheRecords) {
    backend.is_strict = true;
    submit(1);
    backend.acknowledge();
    router.poll();
    EXPECT_EQ(fate_of(1), Fate::unknown);
    backend.records[{seat.connection(), 1}] = {.fate = Fate::approved};
    EXPECT_EQ(fate_of(1), Fate::approved);
}

TEST_F(Seats, WhatTheNextIncarnationSalvagesIsNotAcknowledged) {
    submit(1);
    backend.acknowledge();
    backend.restart(102);
    output.clear();
    router.poll();
    Bytes in = output;
    EXPECT_EQ(client::take_frame<client::Goodbye>(in, [](const auto&) {}), client::Parsed::handled);
}

TEST_F(Seats, AForgottenIdIsLeftToTheRecords) {
    for (std::uint64_t sequence = 1; sequence <= Seat::answers_max + 1; ++sequence)
        submit(sequence);
    EXPECT_EQ(fate_of(1), Fate::unknown);
    backend.records[{seat.connection(), 1}] = {.fate = Fate::approved};
    EXPECT_EQ(fate_of(1), Fate::approved);
}

}  // namespace
}  // namespace headroom::frontend
