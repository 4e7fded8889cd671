#include "operate/strays.h"

#include "archive/topics.h"
#include "client/names.h"
#include "csv/reader.h"
#include "operate/filed_approvals.h"
#include "operate/journals.h"
#include "operate/words.h"
#include "stream/repeats.h"

namespace headroom::operate {

using records::Record;

// Such rows come first in a shard's file, and before a life's own approvals.
Result<> strike_filed_strays(const ArchiveFolder& folder, const Header& header,
                             std::string_view event, Serials& serials) {
    std::vector<csv::Column> columns;
    for (const auto& name : header) columns.push_back({name, false});
    const std::size_t event_at = std::ranges::find(header, "event") - header.begin();
    const std::size_t token_at = std::ranges::find(header, "token") - header.begin();
    std::set<std::uint32_t> gateways;
    for (const auto& [owner, own] : serials) {
        if (!own.empty()) gateways.insert(gateway_of(owner));
    }
    for (const auto& [journal, files] : folder.files()) {
        const Incarnation writer = journal::incarnation_of(journal);
        if (journal::is_shard(journal) ? gateways.empty() : !gateways.contains(gateway_of(writer)))
            continue;
        for (const config::Path& file : files) {
            csv::Reader reader(file, columns, csv::Scrutiny::waived);
            while (reader.next()) {
                const bool approves = reader.text(event_at) == event;
                const Token token = client::parse_token(reader.text(token_at)).value_or(Token{});
                if (approves ? token.incarnation == writer : journal::is_shard(journal)) break;
                if (approves) serials[token.incarnation].erase(token.serial);
            }
            if (!reader.ok()) return reader.status();
        }
    }
    return {};
}

Result<> drop_repeats(Session& session, const ArchiveFolder& folder, const Header& header,
                      Incarnation writer, std::vector<Record>& all) {
    const auto is_named = [](const Record& record) {
        return record.is_answer() && !stream::may_be_misnamed(record);
    };
    const auto is_stray = [&](const Record& record) {
        return is_named(record) && record.token.incarnation != writer;
    };
    Serials strays;
    for (const Record& record : all) {
        if (is_stray(record)) strays[record.token.incarnation].insert(record.token.serial);
    }
    FiledApprovals filed;
    for (auto& each : strays) {
        const Incarnation owner = each.first;
        std::set<std::uint64_t>& serials = each.second;
        const journal::JournalId own = journal::journal_of(owner);
        if (!journal::Placement(session.file().settings.topology, own).valid()) continue;
        const auto strike = [&](const Record& record, const auto&) {
            if (is_named(record) && record.token.incarnation == owner)
                serials.erase(record.token.serial);
        };
        const std::size_t losses = session.losses();
        const auto read = read_gateway_records(
            session, owner, strike, {archive::about_serials(owner, *serials.begin(), UINT64_MAX)});
        if (!read) return tl::unexpected(read.error());
        if (session.losses() == losses) continue;
        for (const std::uint64_t serial : serials) filed.want({owner, serial});
    }
    const std::string_view event = verdict_name(Verdict::approve, session.file().settings.shadow);
    return filed.search(folder, header)
        .and_then([&] { return strike_filed_strays(folder, header, event, strays); })
        .map([&] {
            std::erase_if(all, [&](const Record& record) {
                const Token& token = record.token;
                return is_stray(record) && (filed.find(token) != nullptr ||
                                            !strays[token.incarnation].contains(token.serial));
            });
        });
}

}  // namespace headroom::operate
