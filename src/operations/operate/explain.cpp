#include "operate/explain.h"

#include "archive/topics.h"
#include "client/names.h"
#include "fix/keepers.h"
#include "fix/ticket_records.h"
#include "lookup/aftermath.h"
#include "operate/approvals.h"
#include "operate/blockers.h"
#include "operate/cancellers.h"
#include "operate/journals.h"
#include "operate/past_controls.h"
#include "operate/reassignments.h"
#include "operate/table.h"
#include "operate/trails.h"
#include "operate/venue_names.h"
#include "operate/words.h"
#include "protocol/labels.h"

namespace headroom::operate {
namespace {

using lookup::approval_of;
using lookup::order_id_of;
using records::Kind;
using records::Record;

struct Story {
    std::optional<Record> answer;
    std::string source;
    std::vector<Record> reports;  // With their entries' times.
};

bool is_cancel(const Record& report) { return report.report == ReportKind::cancelled; }

Result<> search_journal(Session& session, Incarnation writer, const OrderId& id, Story& story) {
    const auto visit = [&](const Record& record, const records::EntryHeader& header) {
        if (record.token.incarnation != id.connection.incarnation) return;
        if (record.kind == Kind::approval || record.kind == Kind::denial) {
            if (story.answer || order_id_of(record) != id || record.is_of_spent_id()) return;
            story.answer = record;
            story.source = "saved in journal " + id_text(raw(writer));
        } else if (story.answer && record.token.serial == story.answer->token.serial) {
            if (record.kind == Kind::voided) story.answer->reason = Reason::deadline_passed;
            if (record.kind != Kind::report) return;
            story.reports.push_back(record);
            story.reports.back().wall_us = header.wall_us;
        }
    };
    auto last = read_gateway_records(session, writer, visit, {archive::about_order(id)});
    if (last && story.answer) {
        // Only now is it known which serial's reports to look for.
        story.reports.clear();
        last = read_gateway_records(session, writer, visit,
                                    {archive::about_token(story.answer->token)});
    }
    return last.map([&](const records::EntryHeader& header) {
        if (!story.answer || story.answer->reason != Reason::none) return;
        if (writer != id.connection.incarnation || !story.reports.empty()) return;
        if (story.answer->token.serial <= header.last_serial) return;
        story.source += ", which does not say whether it was answered in time or withdrawn";
    });
}

// Always an error.
Result<> explain_absence(const Session& session, const OrderId& id, bool reclaimed) {
    return failure("there is no record of order {}: {}", client::text_of(id),
                   session.losses() != 0
                       ? "older records were moved to an archive that no archiver has"
                   : reclaimed ? "its gateway has ended, and it never reached an exchange"
                               : "it was not checked, or its record is not saved yet");
}

// For an order that its own journal did not have. The shards are read first and that journal
// again afterwards, since only then does finding nothing prove that there is nothing.
Result<> search_further(Session& session, const OrderId& id, Story& story) {
    const Incarnation incarnation = id.connection.incarnation;
    std::set<Incarnation> writers{incarnation};
    std::optional<Record> at_exchange;
    bool reclaimed = true;
    for (std::uint32_t shard = 0; shard < session.shards(); ++shard) {
        lookup::Aftermath aftermath(incarnation,
                                    session.file().settings.topology.founding_exchanges());
        Generations generations;
        const auto visit = [&](Bytes entry) {
            auto read = generations.follow(entry).and_then([&] { return aftermath.apply(entry); });
            if (const DropEvent* event = aftermath.unsaved(id); event != nullptr && !at_exchange) {
                at_exchange = approval_of(*event);
                at_exchange->account = generations.full_id_at(event->account);
            }
            return read;
        };
        auto read = read_entries(
            session, journal::journal_of_shard(shard), visit,
            {archive::about_life(incarnation), archive::about_joinings(gateway_of(incarnation)),
             archive::about_reassignments()});
        if (!read) return read;
        reclaimed = reclaimed && aftermath.reclaimed();
        writers.insert(aftermath.successors().begin(), aftermath.successors().end());
    }
    for (const Incarnation writer : writers) {
        if (auto read = search_journal(session, writer, id, story); !read || story.answer)
            return read;
    }
    if (!at_exchange) return explain_absence(session, id, reclaimed);
    story = {at_exchange, "never saved by its gateway, but recovered from the exchange"};
    return {};
}

bool bears_on(const Command& command, const Record& answer, const Reference& reference) {
    const CommandKind kind = command.kind;
    const bool is_of_terms =
        kind == CommandKind::set_terms ||
        (kind == CommandKind::set_account_terms && command.target == raw(answer.account));
    if (is_of_terms)
        return verdict_of(answer.reason) == Verdict::block && answer.reason > Reason::kill_switch &&
               answer.reason != Reason::off_tick;
    const auto known = reference.particulars_of(answer.instrument);
    switch (answer.reason) {
        case Reason::kill_switch:
            return kind == CommandKind::close_day || kind == CommandKind::open_day ||
                   ((kind == CommandKind::kill || kind == CommandKind::revive ||
                     account_closed_by(command)) &&
                    covers(command, answer, reference));
        case Reason::no_locate:
            return kind == CommandKind::locate || kind == CommandKind::close_day;
        case Reason::execution_limit:
            return command.scope == Scope::trader && covers(command, answer, reference);
        case Reason::restricted:
            return kind == CommandKind::restrict &&
                   (command.target == raw(answer.instrument) ||
                    (known && command.target == raw(known->underlying)));
        case Reason::order_too_large:
        case Reason::price_collar:
        case Reason::duplicate_order:
        case Reason::message_rate:
            return kind == CommandKind::set_controls ||
                   (kind == CommandKind::set_own_controls && covers(command, answer, reference));
        default:
            return (kind == CommandKind::transfer || kind == CommandKind::cap_limit) &&
                   command.target == raw(answer.account);
    }
}

// The last few operator actions before the order that have to do with its answer.
std::string describe_actions(const Session& session, const Record& answer) {
    constexpr std::ptrdiff_t listed_max = 3;
    const Reference& reference = *session.reference();
    auto actions = session.actions();
    std::erase_if(actions, [&](const Command* command) {
        return command->wall_ns > answer.wall_us * 1000 || !bears_on(*command, answer, reference);
    });
    actions.erase(actions.begin(), actions.end() - std::min(listed_max, std::ssize(actions)));
    std::string text;
    for (const Command* command : actions) {
        text += fmt::format("operator  {} {}: {} ({})\n", time_text(command->wall_ns), command->who,
                            describe(*command, reference), command->why);
    }
    return text;
}

// The account's last run before the order. It looks ever further back, as most are recent.
Result<std::string> describe_run(Session& session, const Record& answer) {
    constexpr std::int64_t first_reach_ms = 2000;
    constexpr std::int64_t widening = 8;
    const std::int64_t order_ms = answer.wall_us / 1000;
    const AccountId account = without_generation(answer.account);
    std::int64_t latest_ns = 0;
    std::string text;
    for (std::int64_t reach_ms = first_reach_ms, from_ms = order_ms; text.empty() && from_ms > 0;
         reach_ms *= widening) {
        from_ms = std::max<std::int64_t>(0, order_ms - reach_ms);
        const auto on_run = [&](const records::RunCompleted& run) {
            if (run.account != account || run.snapshot_wall_ns < latest_ns ||
                run.snapshot_wall_ns > answer.wall_us * 1000 ||
                run.snapshot_wall_ns < from_ms * 1'000'000) {
                return;
            }
            latest_ns = run.snapshot_wall_ns;
            text = fmt::format("limit     {}, from the last run begun before it, at {}\n",
                               money_text(run.limit), time_text(run.snapshot_wall_ns));
        };
        const auto visit = [&](Bytes entry) {
            return for_each<records::RunCompleted>(entry, on_run);
        };
        for (std::uint32_t shard = 0; shard < session.shards(); ++shard) {
            if (!session.has_moved(account) && shard != session.shard_of(account)) continue;
            const auto read = read_entries(session, journal::journal_of_shard(shard), visit,
                                           {archive::about_runs(from_ms, order_ms)});
            if (!read) return tl::unexpected(read.error());
        }
    }
    return text;
}

// What busts and corrections have left of its fills.
std::string describe_standing(const lookup::Aftermath& aftermath, const Outcome& outcome) {
    lookup::Reply reply{.outcome = outcome};
    aftermath.list_trades({}, reply);
    Quantity lots = 0;
    double value = 0;
    for (const Report& trade : reply.trades) {
        const Quantity change = trade.kind == ReportKind::busted ? -trade.quantity : trade.quantity;
        lots += change;
        value += static_cast<double>(change) * to_double(trade.price);
    }
    if (lots <= 0) return "booked    nothing, as its fills have been busted\n";
    return fmt::format(
        "booked    {} filled, at {} on average\n", lots,
        client::decimal_of(price_near(value / static_cast<double>(lots), /*may_be_fine=*/true)));
}

// What the account's shard adds: the run before the order, and the fills that it booked. Only the
// shard hears of a cancel that follows the gateway's end, which is added to `reports`.
Result<std::string> describe_books(Session& session, const Record& answer,
                                   std::vector<Record>& reports) {
    const Topology& topology = session.file().settings.topology;
    lookup::Aftermath aftermath(answer.token.incarnation, topology.founding_exchanges());
    auto run = describe_run(session, answer);
    if (!run || answer.reason != Reason::none) return run;
    const auto trail = find_trail(session, answer.token.incarnation, answer.account);
    if (!trail) return tl::unexpected(trail.error());
    std::string text = std::move(*run);
    const auto note_release = [&](const records::Dropped& dropped) {
        for (const DropEvent& event : dropped.events) {
            if (event.kind != DropKind::released || event.token != answer.token ||
                std::ranges::any_of(reports, is_cancel))
                continue;
            reports.push_back({.kind = Kind::report,
                               .report = ReportKind::cancelled,
                               .token = event.token,
                               .wall_us = dropped.wall_ns / 1000,
                               .cause = event.cause,
                               .asker = event.asker});
        }
    };
    const auto visit = [&](Bytes entry) {
        return aftermath.apply(entry).and_then(
            [&] { return for_each<records::Dropped>(entry, note_release); });
    };
    const auto read =
        read_trail(session, *trail, visit,
                   {archive::about_life(answer.token.incarnation),
                    archive::about_token(answer.token), archive::about_retirements()});
    if (!read) return tl::unexpected(read.error());
    Outcome outcome{.answer = {.token = answer.token}};
    aftermath.add_trading(outcome);
    if (outcome.filled != 0) text += describe_standing(aftermath, outcome);
    if (aftermath.reclaimed())
        text +=
            fmt::format("adopted   its gateway has ended, and {} still rest\n", outcome.resting);
    return text;
}

// A request is in the journal of the gateway that it came through, which need not be the order's.
Result<std::string> describe_cancel(Session& session, const Record& answer,
                                    const std::vector<Record>& reports) {
    const auto report = std::ranges::find_if(reports, is_cancel);
    if (report == reports.end() || report->cause == CancelCause::unrecorded) return "";
    Cancellers cancellers(session);
    if (report->cause == CancelCause::request || report->cause == CancelCause::mass_request) {
        const auto journals = list_gateway_journals(session);
        if (!journals) return tl::unexpected(journals.error());
        for (const journal::JournalInfo& each : *journals) {
            const Incarnation writer = journal::incarnation_of(each.journal);
            if (gateway_of(writer) != report->asker) continue;
            const auto visit = [&](Record record, const records::EntryHeader& header) {
                if (record.token.serial != 0 && record.token.serial != answer.token.serial) return;
                record.wall_us = header.wall_us;
                cancellers.offer(record, writer);
            };
            const auto read = read_gateway_records(
                session, writer, visit,
                {archive::about_token(answer.token), archive::about_token({writer})});
            if (!read) return tl::unexpected(read.error());
        }
    }
    const auto [who, why] = cancellers.of(*report, answer);
    return fmt::format("ended by  {} ({})\n", who, why);
}

// Only its gateway knows, and only while the denial is among the account's last few.
std::string describe_room(Session& session, const Record& answer) {
    if (answer.reason == Reason::none) return {};
    const NodeId gateway{Role::gateway, gateway_of(answer.token.incarnation)};
    for (const DenialRow& denial :
         activity_of(session, without_generation(answer.account), {gateway}).denials) {
        if (operate::order_id_of(denial) == order_id_of(answer))
            return fmt::format("room      {}\n", describe(denial));
    }
    return {};
}

std::string describe_controls(const Session& session, Record answer) {
    std::vector<Blocker> blockers;
    if (answer.blocker.control == Control::none) blockers = controls_behind(session, answer);
    if (blockers.empty()) blockers.push_back(answer.blocker);
    std::string text;
    for (const Blocker& blocker : blockers) {
        answer.blocker = blocker;
        for (const std::string& each : blockers_of(session, answer))
            text += fmt::format("control   {}\n", each);
    }
    return text;
}

Result<std::string> describe_venue(Session& session, const Record& answer) {
    if (answer.reason != Reason::none) return "";
    VenueNames names;
    names.want(answer.token);
    return names.search(session).map([&] {
        const VenueIds ids = names.of(answer.token);
        if (ids.cl_ord_id.empty()) return std::string();
        return fmt::format("venue     ClOrdID {}{}{}\n", ids.cl_ord_id,
                           ids.order_id.empty() ? "" : ", OrderID ", ids.order_id);
    });
}

// Empty if no approval has it.
Result<std::string> explain_token(Session& session, const Token& token) {
    Approvals approvals;
    approvals.want(token);
    return approvals.search(session).and_then([&]() -> Result<std::string> {
        const Record* approval = approvals.find(token);
        if (approval == nullptr || approval->token != token) return "";
        return explain(session, order_id_of(*approval));
    });
}

// Empty if no venue has used it.
Result<std::string> explain_venue_id(Session& session, const std::string& id) {
    const auto events = orders_named(session, id);
    if (!events) return tl::unexpected(events.error());
    std::string text;
    for (const NamedEvent& each : *events) {
        auto story = explain_token(session, each.event.token);
        if (!story) return story;
        if (!text.empty()) text += "\n";
        text += story->empty()
                    ? fmt::format("venue     ExecID {}: a trade for {}, from no order on record\n",
                                  each.ids.exec_id,
                                  recorded_name(*session.reference(), each.event.account))
                    : *story;
    }
    return text;
}

std::string describe_story(const Story& story, const Record& answer, const Session& session) {
    const Reference& reference = *session.reference();
    const bool approved = answer.reason == Reason::none;
    std::string text = fmt::format(
        "order     {}: {} {} {} at {}{} for {}\n", client::text_of(order_id_of(answer)),
        side_name(answer.side), answer.quantity, symbol_of(reference, answer.instrument),
        answer.is_market ? "market, collared at " : "", client::decimal_of(answer.price),
        recorded_name(reference, answer.account));
    if (const std::string sender = Cancellers::sender_in(unpack_labels(answer.labels));
        !sender.empty()) {
        text += fmt::format("sent by   {}\n", sender);
    }
    if (const auto known = reference.particulars_of(answer.instrument); known && answer.market) {
        text += fmt::format("market    {} at {}\n", symbol_of(reference, known->underlying),
                            client::decimal_of(*answer.market));
    }
    if (const auto mark = short_sale_name(answer.short_sale); !mark.empty()) {
        text += fmt::format("marked    {}\n", mark);
    }
    if (const std::string handling = handling_text(answer.handling); !handling.empty()) {
        text += fmt::format("handling  {}\n", handling);
    }
    if (answer.replaces != 0) text += fmt::format("amends    serial {}\n", answer.replaces);
    text += fmt::format("answer    {}{}{}, from gateway:{}{}\n",
                        verdict_name(verdict_of(answer.reason), session.file().settings.shadow),
                        approved ? "" : " ", approved ? "" : name_of(answer.reason),
                        gateway_of(answer.token.incarnation),
                        answer.wall_us == 0 ? "" : " at " + time_text(answer.wall_us * 1000));
    const bool uncharged = approved && answer.token.unit_charge == Money{};
    text +=
        fmt::format("why       {}\n", uncharged ? "It passed every control, and added no margin."
                                                : meaning_of(answer.reason));
    text += fmt::format("charge    {}, at {} a lot\n", money_text(answer.charge),
                        client::decimal_of(answer.token.unit_charge.micros));
    if (approved) text += fmt::format("token     {}\n", client::text_of(answer.token));
    text += fmt::format("record    {}\n", story.source);
    for (const Record& report : story.reports) {
        text += fmt::format("exchange  {}", report_name(report.report));
        if (report.is_trade())
            text += fmt::format(" {} at {}", report.quantity, client::decimal_of(report.price));
        if (report.wall_us != 0) text += ", " + time_text(report.wall_us * 1000);
        text += "\n";
    }
    return text;
}

Result<> find_ticket(Session& session, const journal::JournalInfo& info,
                     fix::TicketFinder& finder) {
    const auto read = [&](auto on_record) {
        fix::BatchReader reader(std::bind_front(on_record, &finder));
        return read_from(session, info.journal, info.dropped + 1,
                         [&](const journal::Entry& entry) { return reader.take(entry.bytes); });
    };
    return read(&fix::TicketFinder::on_first_reading).and_then([&] {
        return finder.has_found() ? read(&fix::TicketFinder::on_second_reading) : Result<>{};
    });
}

}  // namespace

Result<std::string> explain(Session& session, const OrderId& id) {
    const Incarnation incarnation = id.connection.incarnation;
    const std::uint32_t keepers = keepers_of(incarnation);
    if (keepers < session.file().settings.topology.copies ||
        keepers > session.file().settings.topology.keepers)
        return failure("{} is not an order id of this cluster", client::text_of(id));
    Story story;
    auto found = session.refresh_every_shard(ledger_patience).and_then([&] {
        return search_journal(session, incarnation, id, story);
    });
    if (found && !story.answer) found = search_further(session, id, story);
    const Record answer = story.answer.value_or(Record{});
    if (found) found = session.recall(answer.account);
    if (found) found = session.recall(std::vector{answer.instrument});
    if (const auto known = session.reference()->particulars_of(answer.instrument); known && found) {
        found = session.recall(std::vector{known->underlying});
    }
    if (!found) return tl::unexpected(found.error());
    auto books = describe_books(session, answer, story.reports);
    if (!books) return books;
    auto venue = describe_venue(session, answer);
    if (!venue) return venue;
    return describe_cancel(session, answer, story.reports).map([&](const std::string& cancel) {
        return describe_story(story, answer, session) + *venue + cancel +
               describe_controls(session, answer) + describe_room(session, answer) + *books +
               describe_actions(session, answer);
    });
}

// A token is written like an order id, and so may a venue's id be.
Result<std::string> explain_any_id(Session& session, const std::string& id) {
    Result<std::string> as_order = failure(
        "an order id is INCARNATION-CONNECTION-SEQUENCE, not '{}', and no venue or FIX client has "
        "used that",
        id);
    if (const auto order = client::parse_order_id(id)) as_order = explain(session, *order);
    if (as_order || session.is_cut_off()) return as_order;
    const auto token = client::parse_token(id);
    auto text = token ? explain_token(session, *token) : Result<std::string>("");
    if (text && text->empty()) text = explain_venue_id(session, id);
    if (!text || !text->empty()) return text;
    text = explain_cl_ord_id(session, id);
    return text ? text : as_order;
}

Result<std::string> explain_cl_ord_id(Session& session, const std::string& name) {
    const auto journals = list_session_journals(session);
    if (!journals) return tl::unexpected(journals.error());
    std::string text;
    journal::JournalId outdated{};  // The annals of a session that still has the order at hand.
    for (const journal::JournalInfo& info : *journals) {
        if (info.journal == outdated) continue;
        fix::TicketFinder finder(name);
        if (auto read = find_ticket(session, info, finder); !read)
            return tl::unexpected(read.error());
        if (!finder.has_found()) continue;
        outdated = fix::SessionName{.found = info.journal}.annals().journal();
        const fix::StoredTicket& ticket = finder.ticket();
        const NodeId home{Role::gateway, gateway_of(journal::incarnation_of(info.journal))};
        text += fmt::format("FIX       client {} on {}, OrderID {}\n", finder.client(),
                            node_name(home), ticket.number);
        if (!ticket.text.empty()) text += fmt::format("told      {}\n", ticket.text);
        for (const fix::Leg& leg : ticket.legs) {
            if (leg.id == OrderId{}) continue;
            const auto story = explain(session, leg.id);
            text +=
                fmt::format("ClOrdID   {}\n{}", leg.name, story ? *story : story.error() + "\n");
        }
    }
    if (!text.empty()) return text;
    return failure(
        "no FIX session remembers the ClOrdID '{}'; use the SecondaryOrderID (198) of its "
        "execution "
        "report",
        name);
}

}  // namespace headroom::operate
