// What real venues call orders and trades. The shards' journals have it, beside their drop copies.
#pragma once

#include <map>

#include "operate/session.h"
#include "operate/table.h"
#include "protocol/exchange.h"

namespace headroom::operate {

// The first two are for an order.
// What a venue says of a trade besides its ids, by its column and its FIX tag.
inline constexpr std::array<std::pair<std::string_view, int>, 5> trade_details{
    {{"market", 30},
     {"liquidity", 851},
     {"commission", 12},
     {"commission_type", 13},
     {"commission_currency", 479}}};
std::string detail_in(const VenueIds& ids, int tag);

// With all four ids come those details.
Header venue_columns(std::size_t count = 4);
void write_venue_ids(csv::Writer& out, const VenueIds& ids, std::size_t count = 4);

// The first event of each token that has this among its ids. It reads the shards' journals whole.
Result<std::vector<NamedEvent>> events_named(Session& session, const std::string& id);
// Those of them that have a token, if any has. A bust or correction has none, but leads back to its
// trade.
Result<std::vector<NamedEvent>> orders_named(Session& session, const std::string& id);

// Finds the ClOrdIDs under which orders were sent, and their latest OrderIDs.
class VenueNames {
public:
    void want(const Token& token) { wanted_.try_emplace({token.incarnation, token.serial}); }
    Result<> search(Session& session);
    // They are empty for an order that no adapter has sent.
    [[nodiscard]] VenueIds of(const Token& token) const;

private:
    std::map<std::pair<Incarnation, std::uint64_t>, VenueIds> wanted_;
};

}  // namespace headroom::operate
