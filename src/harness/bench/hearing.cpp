#include "bench/hearing.h"

#include <bitset>
#include <boost/interprocess/file_mapping.hpp>
#include <boost/interprocess/mapped_region.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/or_throw.h"
#include "bench/player.h"
#include "bench/witness.h"

namespace headroom::bench {
namespace {

using audit::Violation;
using history::OrderEvent;
using history::OrderEventKind;
using history::OrderRecord;
using outside::Trip;
namespace shared = boost::interprocess;

template <class Record>
void each_record(const history::Segments& segments, const auto& visit) {
    for (const auto& segment : segments) {
        if (segment->header().type != Record::type) continue;
        for (const Record& record : segment->template records<Record>()) visit(record);
    }
}

std::uint32_t distance(std::int64_t from_ns, std::int64_t to_ns) {
    return static_cast<std::uint32_t>(std::clamp<std::int64_t>(to_ns - from_ns, 0, UINT32_MAX));
}

class Hearer {
public:
    Hearer(const Stage& stage, std::uint32_t gateway, const Heard& heard, const Path& folder,
           const history::Segments& segments)
        : stage_(stage),
          gateway_(gateway),
          heard_(heard),
          folder_(folder),
          segments_(segments),
          recorder_(folder) {}

    Hearing hear() {
        for (const auto& segment : segments_) {
            const history::Header& header = segment->header();
            if (header.type == OrderRecord::type &&
                (header.node.index == gateway_ || heard_.may_move))
                read_checks(header);
        }
        for (const auto& segment : segments_) {
            if (segment->header().type == OrderEvent::type)
                read_exchange(segment->records<OrderEvent>());
        }
        end_the_refused();
        for (std::uint32_t position = 0; position < heard_.trips.size(); ++position) {
            judge(position);
            add_unchecked(position);
        }
        hearing_.not_at_venue = std::ranges::count_if(checks_, [](const Check& check) {
            return check.is_approved() && !check.is_accepted &&
                   !check.record->has(OrderRecord::amend);
        });
        Quantity traded = 0;
        each_record<history::FillRecord>(segments_, [&](const history::FillRecord& fill) {
            if (check_of(fill.token) != nullptr) traded += fill.quantity;
        });
        if (heard_.lots_filled && heard_.lots_filled != traded) {
            complain(Violation::fill_count, "was told of {} lots, but {} traded",
                     *heard_.lots_filled, traded);
        }
        return std::move(hearing_);
    }

private:
    // A position's approval, or else its last check.
    struct Check {
        OrderRecord* record = nullptr;
        Incarnation incarnation{};
        std::uint32_t count = 0;
        bool is_seen = false;  // An exchange's history has it.
        bool is_accepted = false;

        [[nodiscard]] bool is_approved() const {
            return record != nullptr && record->reason == Reason::none;
        }
        [[nodiscard]] Token token() const {
            return is_approved() ? Token{incarnation, record->serial, record->unit_charge}
                                 : Token{};
        }
    };

    template <class... Args>
    void complain(Violation kind, fmt::format_string<Args...> what, Args&&... args) {
        Hearing::Complaint& complaint = hearing_.complaints[kind];
        if (complaint.count++ != 0) return;
        complaint.example = fmt::format("the client of gateway {} {}", gateway_,
                                        fmt::format(what, std::forward<Args>(args)...));
    }

    [[nodiscard]] std::int64_t due_ns(std::uint32_t position) const {
        return stage_.board().start_ns + orders_.rows[position].time_us * 1000;
    }

    void read_checks(const history::Header& header) {
        const Path file = folder_ / history::file_name(header);
        const auto& region = regions_.emplace_back(
            shared::file_mapping(file.c_str(), shared::read_write), shared::read_write);
        auto* records =
            reinterpret_cast<OrderRecord*>(static_cast<history::Header*>(region.get_address()) + 1);
        std::span<const history::Mark> marks;
        for (const auto& segment : segments_) {
            if (segment->header().type == history::Mark::type &&
                segment->header().writer == header.writer)
                marks = segment->records<history::Mark>();
        }
        Incarnation incarnation{};
        for (std::uint64_t index = 0; index < header.count; ++index) {
            for (; !marks.empty() && marks.front().order <= index; marks = marks.subspan(1)) {
                if (marks.front().kind == history::MarkKind::incarnation)
                    incarnation = Incarnation{marks.front().first};
            }
            on_check(records[index], incarnation);
        }
    }

    void on_check(OrderRecord& record, Incarnation incarnation) {
        if (heard_.may_move && record.connection != first_fix_connection + gateway_) return;
        const std::uint32_t position = record.sequence - 1;
        Check& check = checks_.at(position);
        ++check.count;
        if (!heard_.trips.empty()) take_client_times(record, position);
        if (record.has(OrderRecord::repeated)) return;
        if (record.reason == Reason::none) {
            if (check.is_approved())
                complain(Violation::double_charge, "had order {} approved twice", record.sequence);
            positions_[{raw(incarnation), record.serial}] = position;
            approvers_.set(gateway_of(incarnation));
        }
        if (check.is_approved()) return;
        check.record = &record;
        check.incarnation = incarnation;
    }

    void take_client_times(OrderRecord& record, std::uint32_t position) const {
        const Trip& trip = heard_.trips[position];
        // An approval that its client never heard is no answer in time.
        const std::int64_t earliest_ns =
            trip.reason == record.reason ? 0 : due_ns(position) + 2 * answer_due.count();
        record.intended_before_ns = distance(due_ns(position), record.decided_ns);
        record.called_before_ns = distance(trip.sent_ns, record.decided_ns);
        record.answered_after_ns = distance(
            record.decided_ns,
            trip.answered_ns == 0 ? audit::never : std::max(trip.answered_ns, earliest_ns));
    }

    Check* check_of(const auto& event) {
        if (!approvers_[gateway_of(event.incarnation)]) return nullptr;
        const auto found = positions_.find({raw(event.incarnation), std::uint64_t{event.serial}});
        return found != positions_.end() ? &checks_[found->second] : nullptr;
    }

    void read_exchange(std::span<const OrderEvent> events) {
        std::int64_t last_ns = audit::never;
        const auto pause_until = [&](std::int64_t time_ns) {
            hearing_.pause_ns_max =
                std::max(hearing_.pause_ns_max, time_ns - std::exchange(last_ns, time_ns));
        };
        for (const OrderEvent& event : events) {
            Check* check = check_of(event);
            if (check == nullptr) continue;
            check->is_seen = true;
            check->is_accepted |=
                event.kind == OrderEventKind::accepted || event.kind == OrderEventKind::amended;
            if (event.kind != OrderEventKind::accepted) continue;
            hearing_.to_venue_ns.add(event.time_ns - check->record->decided_ns +
                                     check->record->called_before_ns);
            pause_until(event.time_ns);
        }
        if (!checks_.empty()) pause_until(due_ns(checks_.size() - 1));
    }

    void end_the_refused() {
        auto log = recorder_.open<OrderEvent>({Role::exchange, 0});
        each_record<OrderEvent>(
            or_throw(history::read_segments(Refusals::folder_in(stage_))), [&](OrderEvent event) {
                Check* check = check_of(event);
                if (check == nullptr) return;
                if (check->is_accepted)
                    complain(Violation::unanswered,
                             "was told that order {} was rejected, but it traded or rested",
                             check->record->sequence);
                if (std::exchange(check->is_seen, true)) return;
                event.account = check->record->account;
                event.quantity = check->record->quantity;
                log.append(event);
            });
    }

    void judge(std::uint32_t position) {
        const Trip& trip = heard_.trips[position];
        const Check& check = checks_[position];
        const auto wrong = [&](std::string_view what) {
            complain(Violation::unanswered, "{} order {}", what, position + 1);
        };
        if (trip.answered_ns == 0) return wrong("had no answer to");
        if (trip.is_pending) return wrong("had only a Pending New for");
        if (check.record != nullptr && !is_as_scheduled(*check.record, orders_.rows[position]))
            return wrong("had other terms checked for");
        const bool is_in_doubt = trip.crossed_a_break && trip.reason == Reason::stale_connection;
        if (is_in_doubt) return;
        if (trip.reason == Reason::gateway_down || trip.is_disowned) {
            if (check.is_accepted) wrong("was wrongly told that no exchange has");
        } else if (check.record != nullptr ? trip.reason != check.record->reason
                                           : trip.reason == Reason::none && !trip.crossed_a_break) {
            wrong(fmt::format("heard '{}', which was not the check's answer to",
                              name_of(trip.reason)));
        }
    }

    static bool is_as_scheduled(const OrderRecord& record, const workload::ScheduledOrder& row) {
        const bool has_its_price =
            row.price == market_price ? record.has(OrderRecord::market) : record.price == row.price;
        return record.reason != Reason::none ||
               (record.account == row.account && record.instrument == row.instrument &&
                record.side() == row.side && record.quantity == row.quantity && has_its_price);
    }

    // The gateway's door has answered these, or nobody was there.
    void add_unchecked(std::uint32_t position) {
        const Trip& trip = heard_.trips[position];
        const Check& check = checks_[position];
        for (std::uint32_t count = check.count; trip.answered_ns != 0 && count <= trip.repeats;
             ++count) {
            // The audit reads logs in the order of their writers, and a repeat follows its first.
            if (!unchecked_) unchecked_.emplace(recorder_, gateway_, 64, UINT64_MAX - gateway_);
            history::ClientLog& log = *unchecked_;
            Order order = order_at(orders_.rows, position);
            if (trip.replaces != 0) order.replaces.token = checks_[trip.replaces - 1].token();
            if (order.replaces.token != Token{}) log.restarted(order.replaces.token.incarnation);
            Answer answer{.reason = trip.reason, .repeated = count != 0 && trip.sent_ns != 0};
            if (trip.reason == Reason::none && !check.is_approved())
                answer.reason = Reason::stale_connection;
            if (answer.reason == Reason::none) {
                answer.token = check.token();
                answer.worst_price = check.record->price;
            }
            const std::int64_t due = due_ns(position);
            log.answered(order, answer, {due, std::max(due, trip.sent_ns), trip.answered_ns},
                         script_of(order));
        }
    }

    const Stage& stage_;
    std::uint32_t gateway_;
    const Heard& heard_;
    const Path& folder_;
    const history::Segments& segments_;
    history::Recorder recorder_;
    const Mapped<workload::ScheduledOrder> orders_ = stage_.orders(gateway_);
    std::vector<shared::mapped_region> regions_;
    std::vector<Check> checks_ = std::vector<Check>(orders_.rows.size());
    boost::unordered_flat_map<std::pair<std::uint64_t, std::uint64_t>, std::uint32_t>
        positions_;  // By token.
    std::optional<history::ClientLog> unchecked_;
    std::bitset<gateways_max> approvers_;
    Hearing hearing_;
};

}  // namespace

void Hearing::merge(const Hearing& other) {
    for (const auto& [kind, complaint] : other.complaints) {
        complaints.try_emplace(kind, Complaint{0, complaint.example}).first->second.count +=
            complaint.count;
    }
    to_venue_ns.merge(other.to_venue_ns);
    not_at_venue += other.not_at_venue;
    pause_ns_max = std::max(pause_ns_max, other.pause_ns_max);
}

Hearing hear(const Stage& stage, std::uint32_t gateway, const Heard& heard,
             const Path& history_folder, const history::Segments& segments) {
    return Hearer(stage, gateway, heard, history_folder, segments).hear();
}

Quantity lots_traded(const history::Segments& segments) {
    Quantity lots = 0;
    each_record<history::FillRecord>(segments, [&](const history::FillRecord& fill) {
        if (fill.token != Token{}) lots += fill.quantity;
    });
    return lots;
}

}  // namespace headroom::bench
