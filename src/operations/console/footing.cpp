#include "console/footing.h"

#include "base/trimmed.h"
#include "operate/changes.h"
#include "operate/terms_words.h"

namespace headroom::console {
namespace {

// Only a split or a load states a price anew.
void put_instrument(Buffer& footing, const Reference& reference, InstrumentId id) {
    wire::put(footing, id);
    if (reference.is_listed(id))
        wire::put(footing, reference.contract(reference.contract(id).underlying).opening_price);
}

void put_names(Buffer& footing, const Reference& reference, const operate::Request& request) {
    for (const auto& [field, text] : request.fields) {
        if (field == "symbol") {
            if (const auto id = reference.find_instrument(trimmed(text)))
                put_instrument(footing, reference, *id);
        } else if (field == "account" || field == "from" || field == "to") {
            if (const auto id = reference.find_account(trimmed(text)))
                wire::put(footing, reference.full_id_at(*id));
        }
    }
}

}  // namespace

Result<Buffer> footing_of(operate::Session& session, const operate::Request& request,
                          Duration timeout) {
    const Command command = request.proposed ? *request.proposed : Command{};
    if (command.kind == CommandKind::revive && names_one_account(command)) {
        return session.details(session.deciding_shard(command), {account_in(command)}, timeout)
            .map([](const auto& details) { return wire::encode(details.front().row.held_fills); });
    }
    const bool locates = command.kind == CommandKind::locate;
    const auto until = request.fields.find("until");
    const bool ends_at_close =
        locates || (until != request.fields.end() &&
                    operate::parse_until(trimmed(until->second), 0) == Until::close);
    if (!ends_at_close && !operate::is_change(request.action)) return Buffer{};
    return session.look({.shard = session.deciding_shard(command), .brief = 1}, timeout)
        .map([&](const auto& reply) {
            Buffer footing;
            if (ends_at_close) {
                wire::put(footing, reply.message.day + reply.message.day_closed);
            } else {
                put_names(footing, *session.reference(), request);
            }
            if (!locates) return footing;
            using Rows = std::vector<LocateRow>;
            for (const LocateRow& row : wire::decode<Rows>(command.body).value_or(Rows{}))
                put_instrument(footing, *session.reference(), row.instrument);
            return footing;
        });
}

}  // namespace headroom::console
