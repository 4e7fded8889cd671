// Checks an order from C, waits until its approval is saved, and cancels it.
//
//     example_c_api CLUSTER_FILE GATEWAY_INDEX
#include <headroom/headroom.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static const int64_t second = 1000000000;

static headroom_event wait_for(headroom_gateway* gateway, uint8_t kind) {
    for (headroom_event event;;) {
        while (!headroom_next_event(gateway, &event)) usleep(100);
        if (event.kind == HEADROOM_ON_RESTART) exit(1);
        if (event.kind == kind) return event;
    }
}

static int trade(headroom_gateway* gateway) {
    headroom_order order = {.sequence = 1, .side = HEADROOM_BUY, .quantity = 10, .price = 99500000};
    if (!headroom_wait_until_ready(gateway, 30 * second) ||
        !headroom_open_connection(gateway, &order.connection) ||
        !headroom_find_account(gateway, "A003", &order.account) ||
        !headroom_find_instrument(gateway, "ACME", &order.instrument)) {
        return 1;
    }
    headroom_answer answer;
    if (!headroom_submit(gateway, &order, second, &answer)) {
        answer = wait_for(gateway, HEADROOM_ON_ANSWER).answer;
    }
    printf("%s %s\n", headroom_verdict_name(answer.verdict), headroom_reason_name(answer.reason));
    if (answer.verdict != HEADROOM_APPROVE) return 1;

    while (wait_for(gateway, HEADROOM_ON_ACKNOWLEDGED).value < answer.token.serial) continue;
    puts("acknowledged");
    while (!headroom_cancel(gateway, &answer.token)) usleep(100);
    if (wait_for(gateway, HEADROOM_ON_REPORT).report.kind != HEADROOM_CANCELLED) return 1;
    puts("cancelled");
    return 0;
}

int main(int count, char** arguments) {
    if (count != 3) return 2;
    char error[256];
    headroom_gateway* gateway =
        headroom_open(arguments[1], atoi(arguments[2]), 0, error, sizeof error);
    if (gateway == NULL) {
        puts(error);
        return 1;
    }
    const int status = trade(gateway);
    headroom_close(gateway);
    return status;
}
