#include "bench/stand_in.h"

namespace headroom::bench {
namespace {

// Under the stricter answer settings, checks this far apart may both be waiting for their answers.
constexpr std::int64_t doubt_us_max = 2'000'000;

// How many answers each position of the schedule has.
Result<std::vector<std::uint16_t>> count_answers(std::uint32_t gateway, std::size_t positions,
                                                 const Path& history_folder) {
    std::vector<std::uint16_t> answers(positions);
    for (const auto& entry : std::filesystem::directory_iterator(history_folder)) {
        if (entry.path().extension() != ".hist") continue;
        const auto segment = history::Segment::read(entry.path());
        // Another process's file may be growing just now. This gateway's are at rest.
        if (!segment) continue;
        const history::Header& header = (*segment)->header();
        if (header.type != history::RecordType::order) continue;
        if (header.node != NodeId{Role::gateway, gateway}) continue;
        for (const auto& record : (*segment)->records<history::OrderRecord>()) {
            if (record.sequence == 0 || record.sequence > positions) {
                return failure("{} is from another workload", entry.path().string());
            }
            ++answers[record.sequence - 1];
        }
    }
    return answers;
}

}  // namespace

Result<> answer_for_outages(const Board& board, std::uint32_t gateway, Orders orders,
                            const Path& history_folder) {
    const Seat& seat = board.seats[gateway];
    if (seat.outage_count.get() == 0) return {};
    auto answers = count_answers(gateway, orders.size(), history_folder);
    if (!answers) return tl::unexpected(answers.error());

    history::Recorder recorder(history_folder);
    history::ClientLog log(recorder, gateway);
    const auto refuse = [&](std::uint64_t position, Reason reason) {
        const Order order = order_at(orders, position);
        const std::int64_t due_ns = board.start_ns + orders[position].time_us * 1000;
        for (auto& count = (*answers)[position]; count <= orders[position].retries; ++count) {
            log.answered(order, {.reason = reason}, {due_ns, due_ns, due_ns}, script_of(order));
        }
    };
    for (const Outage& outage : std::span(seat.outages).first(seat.outage_count.get())) {
        std::uint64_t position = outage.first;
        while (outage.killed && position > 0 &&
               orders[outage.first - 1].time_us - orders[position - 1].time_us < doubt_us_max) {
            --position;
        }
        for (; position < outage.first; ++position) refuse(position, Reason::stale_connection);
        for (; position < outage.end; ++position) refuse(position, Reason::gateway_down);
    }
    return {};
}

}  // namespace headroom::bench
