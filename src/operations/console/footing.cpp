#include "console/footing.h"

#include "base/trimmed.h"
#include "csv/reader.h"
#include "operate/adapters.h"
#include "operate/terms_words.h"

namespace headroom::console {
namespace {

// Only a split, a load or `risk-terms` states these anew.
void put_instrument(Buffer& footing, const Reference& reference, InstrumentId id) {
    wire::put(footing, id);
    if (!reference.is_listed(id)) return;
    const Contract& contract = reference.contract(id);
    const Contract& underlying = reference.contract(contract.underlying);
    wire::put(footing, underlying.opening_price);
    wire::put(footing, underlying.scan_range);
    wire::put(footing, contract.volatility);
}

void put_name(Buffer& footing, const Reference& reference, std::string_view field,
              std::string_view name) {
    if (field == "symbol" || field == "underlying" || field == "product") {
        if (const auto id = reference.find_instrument(name))
            put_instrument(footing, reference, *id);
    } else if (field == "account" || field == "from" || field == "to" || field == "name") {
        if (const auto id = reference.find_account(name))
            wire::put(footing, reference.full_id_at(*id));
    }
}

// A load is left out, as its own checks ask about splits and renames.
void put_names(Buffer& footing, const Reference& reference, const operate::Request& request) {
    for (const auto& [field, text] : request.fields)
        put_name(footing, reference, field, trimmed(text));
    if (request.action == "load") return;
    for (const auto& [part, file] : request.paths) {
        for (const char* column : {"symbol", "underlying", "product", "account", "name"}) {
            for (csv::Reader reader(file, {{column}}, csv::Scrutiny::waived); reader.next();)
                put_name(footing, reference, column, reader.text(0));
        }
    }
}

// A statement may have booked the same meanwhile.
bool books_a_difference(const std::string& action) {
    return action == "deposit" || action == "correct" || action == "move-position" ||
           action == "exercise" || action == "load";
}

}  // namespace

Result<Buffer> footing_of(operate::Session& session, const operate::Request& request,
                          Duration timeout) {
    if (operate::is_for_adapter(request.action)) return Buffer{};  // It compares its own lines.
    const Command command = request.proposed ? *request.proposed : Command{};
    if (command.kind == CommandKind::revive && names_one_account(command)) {
        return session.details(session.deciding_shard(command), {account_in(command)}, timeout)
            .map([](const auto& details) { return wire::encode(details.front().row.held_fills); });
    }
    const bool locates = command.kind == CommandKind::locate;
    const auto until = request.fields.find("until");
    // These two also say that a price is real, and a close with it.
    const bool lifts = request.action == "unrestrict";
    const bool confirms = lifts || command.kind == CommandKind::confirm_prices;
    const bool ends_at_close = locates || confirms ||
                               (until != request.fields.end() &&
                                operate::parse_until(trimmed(until->second), 0) == Until::close);
    const bool ends_at_load = books_a_difference(request.action);
    const ShardQuery query{.shard = session.deciding_shard(command),
                           .brief = 1,
                           .with_recent = ends_at_load,
                           .with_marks = lifts};
    return session.look(query, timeout).map([&](const auto& reply) {
        Buffer footing;
        if (ends_at_close) {
            wire::put(footing, reply.message.day + reply.message.day_closed);
        }
        put_names(footing, *session.reference(), request);
        if (lifts) {
            wire::put(footing,
                      std::ranges::count(reply.message.in_doubt, InstrumentId{command.target}));
        }
        const Recent& recent = reply.message.recent;
        if (ends_at_load)
            wire::put(footing, recent.loaded_tonight.size() + recent.traded_since.size());
        if (!locates) return footing;
        using Rows = std::vector<LocateRow>;
        for (const LocateRow& row : wire::decode<Rows>(command.body).value_or(Rows{}))
            put_instrument(footing, *session.reference(), row.instrument);
        return footing;
    });
}

}  // namespace headroom::console
