#include "fix_venue/listed_ids.h"

#include <fmt/format.h>

namespace headroom::fix_venue {
namespace {

constexpr int security_id_source = 22;
constexpr int security_id = 48;
constexpr int security_alt_id = 455;
constexpr int security_alt_id_source = 456;

// Empty if all agree.
std::string other_id_in(const fix::Incoming& message, const frontend::Listing& listing) {
    const auto differs = [&](const std::string& id, const std::string& source) {
        const std::string_view listed = listing.id_of(source).value_or("");
        return !id.empty() && !listed.empty() && listed != id;
    };
    std::string id = message.field(security_id);
    if (differs(id, message.field(security_id_source))) return id;
    for (const fix::Field& field : message.fields) {
        if (field.tag == security_alt_id) id = field.value;
        if (field.tag == security_alt_id_source && differs(id, field.value)) return id;
    }
    return {};
}

}  // namespace

// Its new name keeps it apart from a copy on the other session that has no such id.
void check_listed_ids(const fix::Incoming& message, const frontend::Listings& listings,
                      adapter::Event& trade) {
    if (trade.news != adapter::News::fill && trade.news != adapter::News::correction) return;
    const std::string& symbol = trade.security.symbol;
    const auto listed = listings.by_symbol.find(symbol);
    // A derivative may go by its stock's symbol.
    if (listed == listings.by_symbol.end() || trade.security.kind != adapter::SecurityKind::stock)
        return;
    const std::string other = other_id_in(message, listed->second);
    if (other.empty()) return;
    trade.news = adapter::News::unreadable;
    trade.trade += "/id";
    trade.cause =
        fmt::format("it is in the security {:?}, and {:?} is listed as another", other, symbol);
}

}  // namespace headroom::fix_venue
