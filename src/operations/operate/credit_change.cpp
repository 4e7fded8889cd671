#include "operate/credit_change.h"

#include "operate/credit.h"
#include "operate/journals.h"

namespace headroom::operate {
namespace {

// For the list of actions. A repeat keeps its first words, though nothing differs any more.
std::string record_of(const Session& session, const Command& command,
                      const std::vector<std::string>& lines) {
    constexpr std::size_t bytes_max = 600;
    for (const Command* each : session.shared_actions()) {
        if (each->id == command.id) return each->desk;
    }
    std::string text = command.desk;
    std::size_t named = 0;
    while (named < lines.size() && text.size() + lines[named].size() < bytes_max)
        text += "; " + lines[named++];
    return named == lines.size() ? text
                                 : fmt::format("{}; and {} more", text, lines.size() - named);
}

// Such a release kept no sum of the day's trades in its checkpoints.
bool has_day_of_earlier_release(Session& session, Duration timeout) {
    const auto view =
        cluster::ask_shard(session.client(), session.file(), {.with_commands = 1}, timeout);
    if (!view) return false;
    journal::Index opening = 1;
    bool is_closed = view->message.span.shared_from != 0;
    for (const Command& head : view->message.commands) {
        if (head.kind == CommandKind::close_day) is_closed = true;
        if (head.kind == CommandKind::open_day && std::exchange(is_closed, false))
            opening = std::max<journal::Index>(head.saved_from, 1);
    }
    if (is_closed) return false;
    std::optional<std::uint8_t> format;
    const auto note = [&](const journal::Entry& entry) -> Result<> {
        format = format.value_or(entry.bytes.front());
        return {};
    };
    // A limit must not need an archiver.
    std::ignore = read_from(session, journal::journal_of_shard(0), opening, note,
                            [&] { return format.has_value(); });
    return format && *format <= records::shard_format_3;
}

bool limits_daily_value(const std::vector<CreditRow>& rows) {
    return std::ranges::any_of(rows, [](const CreditRow& row) {
        return row.limits[CreditKind::daily_value] != no_limits[CreditKind::daily_value];
    });
}

}  // namespace

Result<ChangeReport> change_credit(Session& session, const Request& request, Duration timeout) {
    using Stage = ChangeReport::Stage;
    Fields fields(request.fields);
    Command command = read_notes(fields);
    const bool applies = !fields.has("apply") || fields.flag("apply");
    const bool confirms = fields.flag("confirm");
    if (request.paths.size() != 1 || !request.paths.contains("file"))
        fields.fail("it needs one file");
    const auto rows =
        fields.finish().and_then([&] { return session.refresh(timeout); }).and_then([&] {
            return read_credit_file(request.paths.at("file"), *session.reference());
        });
    if (!rows) return tl::unexpected(rows.error());
    const std::uint64_t seen = session.commands_seen(0);
    const auto before = look_at_credit(session, timeout);
    if (!before) return tl::unexpected(before.error());
    set_rows(command, *rows);

    ChangeReport report{
        Stage::sent, command.desk, credit_differences(before->rows, *rows), {.id = command.id}};
    if (limits_daily_value(*rows) && !limits_daily_value(before->rows) &&
        has_day_of_earlier_release(session, timeout)) {
        report.lines.emplace_back(
            "CHECK today's trades from before the upgrade may count against no daily_value; "
            "lower those limits by them until the next open-day");
    }
    if (request.lines_seen && *request.lines_seen != report.lines && before->rows != *rows)
        return failure("the limits have changed since this was proposed; propose it again");
    if (!applies) {
        report.stage = Stage::shown;
    } else if (report.lines.back().starts_with("CHECK ") && !confirms) {
        report.stage = Stage::unconfirmed;
    } else if (session.file().second_operator && !request.seconded &&
               !only_tightens(before->rows, *rows)) {
        report.stage = Stage::unseconded;
    } else {
        command.desk = record_of(session, command, report.lines);
        report.receipt = session.submit({.command = std::move(command), .commands_seen = seen},
                                        timeout, request.fields.contains("id"));
    }
    return report;
}

}  // namespace headroom::operate
