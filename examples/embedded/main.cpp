// Checks an order inside this process, waits until its approval is saved, and cancels it.
//
//     example_embedded CLUSTER_FILE GATEWAY_INDEX
#include <headroom/gateway.h>

#include <iostream>
#include <thread>

using namespace headroom;
using namespace std::chrono_literals;

struct Events : Listener {
    void on_answer(const Order& /*order*/, const Answer& late) override { answer = late; }
    void on_acknowledged(std::uint64_t serial) override { saved = serial; }
    void on_report(const Report& report) override {
        cancelled = report.kind == ReportKind::cancelled;
    }
    void on_restart(Incarnation /*incarnation*/) override { std::exit(1); }

    std::optional<Answer> answer;
    std::uint64_t saved = 0;
    bool cancelled = false;
};

int main(int count, char** arguments) {
    if (count != 3) return 2;
    Gateway gateway({.cluster_file = arguments[1],
                     .index = static_cast<std::uint32_t>(std::stoul(arguments[2]))});
    if (!gateway.wait_until_ready(30s)) return 1;
    Events events;
    const auto poll = [&] {
        if (gateway.poll(events) == 0) std::this_thread::sleep_for(100us);
    };

    const Order order{.id = {gateway.open_connection().value(), 1},
                      .account = gateway.find_account("A001").value(),
                      .instrument = gateway.find_instrument("ACME").value(),
                      .side = Side::buy,
                      .quantity = 10,
                      .price = Price{99'500'000}};
    // check(order) would answer at once. This may wait, if the budget is on another gateway.
    events.answer = gateway.submit(order, 1s);
    while (!events.answer) poll();
    const Answer answer = *events.answer;
    std::cout << name_of(answer.verdict) << ' ' << name_of(answer.reason) << '\n';
    if (answer.verdict != Verdict::approve) return 1;

    while (events.saved < answer.token.serial) poll();
    std::cout << "acknowledged\n";
    while (!gateway.cancel(answer.token)) poll();
    while (!events.cancelled) poll();
    std::cout << "cancelled\n";
}
