#include "operate/filed_records.h"

#include "client/names.h"
#include "csv/reader.h"
#include "operate/words.h"

namespace headroom::operate {
namespace {

using records::Kind;
using records::Record;

enum Column : std::uint8_t { event, token, account, quantity, price, replaces };

std::optional<Record> blank_record_of(std::string_view name, bool is_shadow) {
    if (name == verdict_name(Verdict::approve, is_shadow)) return Record{.kind = Kind::approval};
    if (name == "voided") return Record{.kind = Kind::voided};
    for (std::uint8_t kind = 0; kind <= raw(ReportKind::corrected); ++kind) {
        if (name == report_name(ReportKind{kind}))
            return Record{.kind = Kind::report, .report = ReportKind{kind}};
    }
    return std::nullopt;
}

}  // namespace

Result<> read_filed_records(const ArchiveFolder& folder, Incarnation life,
                            const Reference& reference, bool is_shadow,
                            const std::function<void(const Record&)>& visit) {
    for (const config::Path& file : folder.files_of(journal::journal_of(life))) {
        csv::Reader reader(
            file, {{"event"}, {"token"}, {"account"}, {"quantity"}, {"price"}, {"replaces_serial"}},
            csv::Scrutiny::waived);
        while (reader.next()) {
            auto record = blank_record_of(reader.text(event), is_shadow);
            const auto own = client::parse_token(reader.text(token));
            if (!record || !own || own->incarnation != life) continue;
            record->token = *own;
            record->account = reference.find_account(reader.text(account)).value_or(any_account);
            record->quantity = reader.integer(quantity);
            if (record->kind == Kind::approval || record->is_trade())
                record->price = reader.price(price);
            if (!reader.empty(replaces)) record->replaces = reader.integer(replaces);
            visit(*record);
        }
        if (!reader.ok()) return reader.status();
    }
    return {};
}

}  // namespace headroom::operate
