#include "operate/filed_approvals.h"

#include "client/names.h"
#include "csv/reader.h"

namespace headroom::operate {

csv::Writer& FiledApprovals::Row::write(csv::Writer& out, const Header& columns) const {
    for (const std::string_view column : columns) out.text(fields.at(column));
    return out;
}

Result<> FiledApprovals::search(const ArchiveFolder& folder, const Header& header) {
    std::vector<csv::Column> columns;
    for (const auto& name : header) columns.push_back({name, false});
    const auto place_of = [&](std::string_view name) {
        return std::ranges::find(header, name) - header.begin();
    };
    const std::size_t token_at = place_of("token");
    const std::size_t charge_at = place_of("charge");
    for (auto& [incarnation, serials] : wanted_) {
        std::vector<config::Path> files = folder.files_of(journal::journal_of(incarnation));
        for (; !files.empty() && !serials.empty(); files.pop_back()) {
            csv::Reader reader(files.back(), columns, csv::Scrutiny::waived);
            while (!serials.empty() && reader.next()) {
                if (reader.empty(charge_at)) continue;
                const auto token = client::parse_token(reader.text(token_at));
                if (!token || token->incarnation != incarnation ||
                    serials.erase(token->serial) == 0)
                    continue;
                Row& row = rows_[{incarnation, token->serial}];
                for (std::size_t at = 0; at < header.size(); ++at)
                    row.fields.emplace(header[at], reader.text(at));
            }
            if (!reader.ok()) return reader.status();
        }
    }
    return {};
}

const FiledApprovals::Row* FiledApprovals::find(const Token& token) const {
    const auto found = rows_.find({token.incarnation, token.serial});
    return found != rows_.end() ? &found->second : nullptr;
}

}  // namespace headroom::operate
