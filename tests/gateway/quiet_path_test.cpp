// The check path makes no allocation and no system call, and takes no page fault. A loan adds
// only its Courier's calls.
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <malloc.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include "desk.h"
#include "headroom/spread.h"

// The sanitizers allocate and call the system behind the program's back.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)

namespace {
thread_local std::size_t allocations = 0;
}

extern "C" void* __libc_malloc(std::size_t size);  // NOLINT(clang-diagnostic-reserved-identifier)
extern "C" void* malloc(std::size_t size) noexcept {
    ++allocations;
    return __libc_malloc(size);
}

namespace headroom::gateway {
namespace {

// From here on, any system call but getrusage and exit_group kills the process.
void forbid_system_calls() {
    std::array<sock_filter, 5> steps{{
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_getrusage, 2, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_exit_group, 1, 0),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    }};
    const sock_fprog program{steps.size(), steps.data()};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0) _exit(10);
    if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) != 0) _exit(11);
}

long page_faults() {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_minflt + usage.ru_majflt;
}

// An approval, a repeat, an amend, a refusal, a block, a wait, a cancel and a poll.
bool trade(Desk& desk, Listener& listener) {
    desk.fund(40);
    const Order order = desk.order(1);
    const Answer answer = desk.check(order);
    Order amend = desk.order(2);
    amend.replaces = {answer.token, 1};
    const bool as_expected = answer.verdict == Verdict::approve && desk.check(order).repeated &&
                             desk.check(amend).verdict == Verdict::approve &&
                             desk.reason_for(desk.order(1'000'000)) == Reason::budget_elsewhere &&
                             desk.reason_for(desk.order(0)) == Reason::invalid_order &&
                             !desk.checker->submit(desk.order(1'000'000), 1ns) &&
                             desk.checker->cancel(answer.token);
    desk.now += 1us;
    desk.checker->poll(listener);
    desk.ring.set_tail(desk.ring.head());
    return as_expected;
}

// With no money free, orders in a stock and an option pass on their gaps, each at a new quote.
bool trade_by_scenario(Desk& desk) {
    desk.move_to(desk.place.sequence % 2 == 0 ? 103 : 100);
    const std::int64_t free = desk.line().free_micros.exchange(0);
    Order option = desk.order(1, 3);
    option.instrument = InstrumentId{1};
    const bool as_expected = desk.reason_for(option) == Reason::none &&
                             desk.reason_for(desk.order(1)) == Reason::none &&
                             desk.free() < Money{};
    desk.line().free_micros = free;
    return as_expected;
}

// A covered call, on its gaps as well.
bool trade_a_spread(Desk& desk) {
    const std::int64_t free = desk.line().free_micros.exchange(0);
    std::array legs{desk.order(1), desk.order(1)};
    legs[1].instrument = InstrumentId{1};
    legs[1].side = Side::sell;
    make_spread(legs, price_near(95));
    for (const Order& leg : legs) (void)desk.checker->submit(leg, {});
    desk.answers.clear();
    desk.checker->poll(desk);
    desk.line().free_micros = free;
    return desk.answers.size() == 2 && desk.answers[1].verdict == Verdict::approve;
}

bool trade_on_a_loan(Desk& desk) {
    const std::int64_t free = desk.line().free_micros.exchange(0);
    desk.board.lenders[0].open(0, 1);
    desk.now += 20us;
    desk.board.prices_until = desk.board.shards[0].lease_until = desk.now + 1s;
    Listener listener;
    const bool waits = !desk.checker->submit(desk.order(1000 + desk.place.sequence % 2), {});
    desk.lender.reply(desk.lender.asked.want);
    const bool passes = desk.checker->poll(listener) != 0 && desk.free() < Money{};
    desk.board.lenders[0].close();
    desk.line().free_micros = free;
    return waits && passes;
}

[[noreturn]] void trade_in_silence() {
    Desk desk(AnswerWhen::recorded, 1 << 16);
    Listener listener;
    desk.board.shards[0].controls.duplicates_max = 5;
    desk.board.shards[0].has_more_rules = true;
    desk.board.instruments[raw(desk.list_call())].exchange = 0;
    Gaps gaps;
    gaps.fill(1000);
    gaps.slopes.fill(1000);
    desk.board.gap_line(Desk::account).publish(gaps, [] {});
    const auto round = [&] {
        return trade(desk, listener) && trade_by_scenario(desk) && trade_a_spread(desk) &&
               trade_on_a_loan(desk);
    };
    for (int count = 0; count < 256; ++count) round();  // Brings the code itself in.
    forbid_system_calls();
    const long faults_before = page_faults();
    allocations = 0;
    for (int count = 0; count < 50'000; ++count) {
        if (!round()) _exit(1);
    }
    if (allocations != 0) _exit(2);
    _exit(page_faults() == faults_before ? 0 : 3);
}

TEST(QuietPath, NoAllocationSystemCallOrPageFault) {
    EXPECT_EXIT(trade_in_silence(), testing::ExitedWithCode(0), "");
}

TEST(QuietPath, TheTrapsWork) {
    const std::size_t before = allocations;
    const Desk desk;
    EXPECT_GT(allocations, before);
    EXPECT_EXIT((forbid_system_calls(), getppid(), _exit(0)), testing::KilledBySignal(SIGSYS), "");
}

}  // namespace
}  // namespace headroom::gateway

#endif
