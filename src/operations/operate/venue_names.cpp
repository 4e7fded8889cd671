#include "operate/venue_names.h"

#include "archive/topics.h"
#include "client/names.h"
#include "operate/journals.h"
#include "protocol/passed_fields.h"

namespace headroom::operate {

std::string detail_in(const VenueIds& ids, int tag) {
    for (Labels::Field& field : fields_in(ids.fields)) {
        if (field.tag == tag) return std::move(field.value);
    }
    return {};
}

Header venue_columns(std::size_t count) {
    Header all{"venue_cl_ord_id", "venue_order_id", "venue_exec_id", "venue_exec_ref_id"};
    if (count < all.size()) return all.resize(count), all;
    for (const auto& [name, tag] : trade_details) all.emplace_back(name);
    return all;
}

void write_venue_ids(csv::Writer& out, const VenueIds& ids, std::size_t count) {
    boost::pfr::for_each_field(ids, [&](const std::string& id, std::size_t place) {
        if (place < count) out.text(id);
    });
    if (count < 4) return;
    for (const auto& [name, tag] : trade_details) {
        const std::string value = detail_in(ids, tag);
        // As text, a rebate's minus would be guarded against spreadsheets.
        const auto micros = name == "commission" ? client::parse_decimal(value) : std::nullopt;
        micros ? out.micros(*micros) : out.text(value);
    }
}

Result<std::vector<NamedEvent>> events_named(Session& session, const std::string& id) {
    std::vector<NamedEvent> found;
    const auto visit = [&](Bytes entry) {
        return for_each<records::VenueNamed>(entry, [&](const records::VenueNamed& record) {
            for (const NamedEvent& each : record.names) {
                const auto is_same = [&](const NamedEvent& other) {
                    return other.event.token == each.event.token;
                };
                const VenueIds& ids = each.ids;
                if ((id == ids.cl_ord_id || id == ids.order_id || id == ids.exec_id) &&
                    std::ranges::none_of(found, is_same)) {
                    found.push_back(each);
                }
            }
        });
    };
    for (std::uint32_t shard = 0; shard < session.shards() && !id.empty(); ++shard) {
        const auto read = read_entries(session, journal::journal_of_shard(shard), visit);
        if (!read) return tl::unexpected(read.error());
    }
    return found;
}

Result<std::vector<NamedEvent>> orders_named(Session& session, const std::string& id) {
    const auto has_no_token = [](const NamedEvent& each) { return each.event.token.serial == 0; };
    auto own = events_named(session, id);
    std::set<std::string> followed{id};
    for (auto events = own; events && !events->empty();) {
        const std::string undone = events->front().ids.exec_ref_id;
        std::erase_if(*events, has_no_token);
        if (!events->empty()) return events;
        if (!followed.insert(undone).second) break;
        events = events_named(session, undone);
        if (!events) return events;
    }
    return own;
}

Result<> VenueNames::search(Session& session) {
    journal::Sieve sieve;
    for (const auto& [key, ids] : wanted_) {
        sieve.push_back(archive::about_serials(key.first, key.second, key.second));
    }
    const auto visit = [&](Bytes entry) {
        return for_each<records::VenueNamed>(entry, [&](const records::VenueNamed& record) {
            for (const auto& [place, event, ids] : record.names) {
                const auto found = wanted_.find({event.token.incarnation, event.token.serial});
                if (found != wanted_.end() && event.kind == DropKind::named) found->second = ids;
            }
        });
    };
    for (std::uint32_t shard = 0; shard < session.shards() && !sieve.empty(); ++shard) {
        auto read = read_entries(session, journal::journal_of_shard(shard), visit, sieve);
        if (!read) return read;
    }
    return {};
}

VenueIds VenueNames::of(const Token& token) const {
    const auto found = wanted_.find({token.incarnation, token.serial});
    return found != wanted_.end() ? found->second : VenueIds{};
}

}  // namespace headroom::operate
