#include "operate/credit.h"

#include "csv/reader.h"
#include "operate/request.h"
#include "operate/words.h"

namespace headroom::operate {
namespace {

using RowsByName = std::map<std::pair<CreditLevel, std::string_view>, const CreditRow*>;

RowsByName by_name(const std::vector<CreditRow>& rows) {
    RowsByName all;
    for (const CreditRow& row : rows) all[{row.level, row.name}] = &row;
    return all;
}

std::string terms_of(const CreditRow& row) {
    std::string text = row.parent.empty() ? "" : "parent " + row.parent;
    for (const CreditKind kind : credit_kinds) {
        if (row.limits[kind] == unlimited) continue;
        text += fmt::format("{}{} {}", text.empty() ? "" : ", ", credit_kind_names[raw(kind)],
                            money_text(row.limits[kind]));
    }
    return text.empty() ? "no limit" : text;
}

std::string title_of(const CreditRow& row) { return name_of(CreditNode{row.name, row.level}); }

}  // namespace

// Every column is required, as a misspelt one would otherwise lift its limits.
Result<std::vector<CreditRow>> read_credit_file(const config::Path& file,
                                                const Reference& reference) {
    enum { name, level, parent, first_limit };
    csv::Reader reader(file,
                       {{"name", true, csv::Holds::key},
                        {"level", true, csv::Holds::text, {"account", "group", "desk", "firm"}},
                        {"parent"},
                        {"margin", true, csv::Holds::money},
                        {"daily_value", true, csv::Holds::money}});
    reader.need_whole_rows();
    reader.refuse_remarks(std::array<std::string_view, 2>{"group", "desk"},
                          "only parent says what a row is under");
    std::vector<CreditRow> rows;
    std::vector<std::uint64_t> lines;
    while (rows.size() <= credit_rows_max && reader.next()) {
        CreditRow& row = rows.emplace_back(CreditRow{std::string(reader.text(name)),
                                                     static_cast<CreditLevel>(reader.choice(level)),
                                                     std::string(reader.text(parent))});
        lines.push_back(reader.line());
        for (const CreditKind kind : credit_kinds) {
            const std::size_t column = first_limit + raw(kind);
            if (!reader.empty(column)) row.limits[kind] = {reader.rounded_micros(column)};
        }
        if (row.level == CreditLevel::desk && !reference.has_desk(row.name))
            reader.fail(name, "no account is on such a desk");
        if (row.level != CreditLevel::account) continue;
        const auto account = reference.find_account(row.name);
        if (!account) {
            reader.fail(name, "there is no such account");
            break;
        }
        row.name = reference.account_name(*account);
        row.account = reference.full_id_at(*account);
    }
    if (const auto fault = reader.ok() ? fault_in(rows) : std::nullopt)
        reader.fail_row(lines[fault->row], fault->what);
    return reader.status().map([&] { return std::move(rows); });
}

std::vector<std::string> credit_differences(const std::vector<CreditRow>& before,
                                            const std::vector<CreditRow>& after) {
    RowsByName old_rows = by_name(before);
    std::vector<std::string> lines;
    for (const CreditRow& row : after) {
        const auto old = old_rows.extract({row.level, row.name});
        if (!old) {
            lines.push_back(fmt::format("new {}: {}", title_of(row), terms_of(row)));
        } else if (*old.mapped() != row) {
            lines.push_back(fmt::format("{}: {} (was {})", title_of(row), terms_of(row),
                                        terms_of(*old.mapped())));
        }
    }
    for (const auto& [name, row] : old_rows)
        lines.push_back(
            fmt::format("CHECK {} is dropped: it had {}", title_of(*row), terms_of(*row)));
    if (lines.empty()) lines = {"no differences"};
    return lines;
}

bool only_tightens(const std::vector<CreditRow>& before, const std::vector<CreditRow>& after) {
    const RowsByName rows = by_name(after);
    return std::ranges::all_of(before, [&](const CreditRow& old) {
        const auto found = rows.find({old.level, old.name});
        return found != rows.end() && found->second->parent == old.parent &&
               found->second->account == old.account &&
               found->second->limits.margin <= old.limits.margin &&
               found->second->limits.daily_value <= old.limits.daily_value;
    });
}

void set_rows(Command& command, const std::vector<CreditRow>& rows) {
    command.kind = CommandKind::set_credit;
    command.scope = Scope::firm;
    command.body = wire::encode(rows);
    command.amount = digest_of(std::string(command.body.begin(), command.body.end()));
    command.desk = rows.empty() ? "lift all credit limits"
                                : fmt::format("set the credit limits: {} rows", rows.size());
}

Result<CreditView> look_at_credit(Session& session, Duration timeout) {
    auto reply = session.client().ask<CreditView>(session.file().nodes(Role::ledger), CreditQuery{},
                                                  timeout);
    if (!reply) return failure("shard {} has no leader that answers", credit_home);
    return std::move(reply->message);
}

std::vector<CreditLine> lines_of(const CreditView& view) {
    std::vector<CreditLine> lines;
    for (std::size_t place = 0; place < std::min(view.rows.size(), view.uses.size()); ++place) {
        const CreditRow& row = view.rows[place];
        const auto& [booked, open, held] = view.uses[place];
        for (const CreditKind kind : credit_kinds) {
            if (row.limits[kind] != unlimited)
                lines.push_back(
                    {&row, kind, row.limits[kind], booked[kind], open[kind], held[kind]});
        }
    }
    std::ranges::stable_sort(lines, std::greater{}, &CreditLine::used_part);
    return lines;
}

std::vector<CreditLine> lines_over(const CreditView& credit, const Reference& reference,
                                   AccountId account) {
    std::set<const CreditRow*> above;
    const auto parent_of = [&](const CreditRow& child) {
        const auto found = std::ranges::find_if(credit.rows, [&](const CreditRow& row) {
            return row.level != CreditLevel::account && row.name == child.parent;
        });
        return found == credit.rows.end() ? nullptr : &*found;
    };
    for (const CreditRow& row : credit.rows) {
        const bool has_it =
            row.level == CreditLevel::firm ||
            (row.level == CreditLevel::desk && row.name == reference.desk_of(account)) ||
            (row.level == CreditLevel::account && row.account == reference.full_id_at(account));
        for (const CreditRow* at = &row; has_it && at != nullptr && above.insert(at).second;)
            at = parent_of(*at);
    }
    std::vector<CreditLine> lines = lines_of(credit);
    std::erase_if(lines, [&](const CreditLine& line) { return !above.contains(line.row); });
    return lines;
}

std::string limit_name(const CreditLine& line) {
    return fmt::format("the {} limit of {}",
                       line.kind == CreditKind::margin ? "margin" : "daily value",
                       title_of(*line.row));
}

std::string describe(const CreditView& view) {
    const std::vector<CreditLine> lines = lines_of(view);
    if (lines.empty()) return "no credit limits are set\n";
    constexpr std::string_view layout = "{:<28}  {:<11}  {:>18}  {:>18}  {:>18}  {:>6}\n";
    std::string text = fmt::format(layout, "WHOSE", "KIND", "LIMIT", "BOOKED", "OPEN", "USED");
    for (const CreditLine& line : lines) {
        text += fmt::format(
            layout, title_of(*line.row), credit_kind_names[raw(line.kind)], money_text(line.limit),
            money_text(line.booked), money_text(line.open),
            line.used_part() < 10 ? fmt::format("{:.1f}%", 100 * line.used_part()) : "over");
        if (line.held > Money{})
            text += fmt::format("  silent or ended gateways hold {} more\n", money_text(line.held));
    }
    return view.is_whole != 0 ? text : text + "some shard or gateway has not stated its part\n";
}

}  // namespace headroom::operate
