#include "console/documents.h"

#include <nlohmann/json.hpp>

#include "console/account_page.h"
#include "operate/words.h"

namespace headroom::console {
namespace {

using Json = nlohmann::json;

constexpr Duration recent_span = 10s;

std::string text_of(const Json& json) {
    return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

template <class Items, class Convert>
Json list_of(const Items& items, Convert convert) {
    Json list = Json::array();
    for (const auto& item : items) list.push_back(convert(item));
    return list;
}

Json json_of(const Totals& totals) {
    return {{"accounts", totals.accounts},
            {"deficits", totals.deficits},
            {"killed", totals.killed},
            {"shocked", totals.shocked},
            {"limits_pending", totals.limits_pending},
            {"limit", totals.limit},
            {"held", totals.held},
            {"exposure", totals.exposure},
            {"deficit", totals.deficit},
            {"oldest_run_s", seconds_in(totals.oldest_run)}};
}

Json rates_of(const Traffic& traffic) {
    return {{"approved_per_s", traffic.per_s(traffic.count(Verdict::approve))},
            {"blocked_per_s", traffic.per_s(traffic.count(Verdict::block))},
            {"refused_per_s", traffic.per_s(traffic.count(Verdict::refuse_unavailable))},
            {"check_p50_ns", quantile(traffic.check_ns, 0.5).count()},
            {"check_p99_ns", quantile(traffic.check_ns, 0.99).count()},
            {"saved_p50_ns", quantile(traffic.saved_ns, 0.5).count()},
            {"saved_p99_ns", quantile(traffic.saved_ns, 0.99).count()}};
}

Json recent_of(const Snapshot& snapshot) {
    Sample sum;
    for (const Sample& sample : snapshot.trend) {
        if (Duration{snapshot.wall_ns - sample.wall_ns} >= recent_span) continue;
        sum.traffic.add_counts(sample.traffic);
        sum.traffic.seconds += sample.traffic.seconds;
        sum.fills += sample.fills;
        sum.runs += sample.runs;
    }
    const Traffic& traffic = sum.traffic;
    Json denials = Json::array();
    for (std::size_t number = 1; number < traffic.answers.size(); ++number) {
        if (traffic.answers[number] == 0) continue;
        const auto reason = static_cast<Reason>(number);
        denials.push_back({{"reason", name_of(reason)},
                           {"verdict", name_of(verdict_of(reason))},
                           {"meaning", operate::meaning_of(reason)},
                           {"per_s", traffic.per_s(traffic.answers[number])}});
    }
    Json json = rates_of(traffic);
    json.update({{"seconds", traffic.seconds},
                 {"fills_per_s", traffic.per_s(sum.fills)},
                 {"runs_per_s", traffic.per_s(sum.runs)},
                 {"denials", denials}});
    return json;
}

Json gateways_of(const Snapshot& snapshot) {
    return list_of(snapshot.gateways, [&](const auto& each) {
        const auto& [index, view] = each;
        const GatewayView known = view.value_or(GatewayView{});
        const auto traffic = snapshot.gateway_traffic.find(index);
        const auto leased = snapshot.holdings.find({known.incarnation, HolderState::leased});
        const Holding holding = leased == snapshot.holdings.end() ? Holding{} : leased->second;
        Json json =
            rates_of(traffic == snapshot.gateway_traffic.end() ? Traffic{} : traffic->second);
        json.update({{"gateway", index},
                     {"state", !view              ? "down"
                               : known.ready != 0 ? "ready"
                                                  : "not_ready"},
                     {"open_orders", known.open_orders},
                     {"held", holding.held},
                     {"free", holding.free}});
        return json;
    });
}

Json holder_json(Incarnation incarnation, HolderState state, Holding holding) {
    return {{"gateway", state == HolderState::adopted ? Json() : Json(gateway_of(incarnation))},
            {"incarnation", operate::id_text(raw(incarnation))},
            {"state", operate::state_name(state)},
            {"why", operate::why_held(state)},
            {"held", holding.held},
            {"free", holding.free}};
}

Json held_of(const Snapshot& snapshot) {
    Json list = Json::array();
    for (const auto& [key, holding] : snapshot.holdings) {
        if (key.second != HolderState::leased)
            list.push_back(holder_json(key.first, key.second, holding));
    }
    return list;
}

Json rules_of(const Snapshot& snapshot) {
    const ShardView* view = snapshot.standing();
    if (view == nullptr) return nullptr;
    const Reference& reference = *snapshot.reference;
    const Controls& controls = view->controls;
    return {
        {"day", view->day},
        {"day_closed", view->day_closed != 0},
        {"controls",
         {{"quantity_max", controls.quantity_max},
          {"value_max", to_double(controls.value_max)},
          {"price_collar", controls.price_collar},
          {"duplicates_max", controls.duplicates_max},
          {"orders_per_s_max", controls.orders_per_s_max}}},
        {"restricted", list_of(view->restricted,
                               [&](InstrumentId id) { return operate::symbol_of(reference, id); })},
        {"kills", list_of(snapshot.halts, [&](const HaltRow& halt) {
             return Json{{"scope", operate::scope_names.at(raw(halt.scope))},
                         {"target", operate::target_of(halt, reference)},
                         {"cancel", halt.cancels != 0}};
         })}};
}

Json json_of(const Shard& shard) {
    return {{"leader", shard.leader ? Json(node_name(*shard.leader)) : Json()},
            {"opened", shard.view.opened != 0},
            {"epoch", shard.view.epoch},
            {"risk_workers", shard.view.risk_workers},
            {"commands_lacking", shard.commands_lacking}};
}

Json json_of(const AccountRow& row, const Reference& reference) {
    const Account& account = reference.account(row.account);
    return {{"name", account.name},
            {"desk", account.desk},
            {"flags", operate::flags_of(row)},
            {"limit", to_double(row.limit)},
            {"capacity", to_double(row.capacity)},
            {"held", to_double(row.held)},
            {"exposure", to_double(row.exposure)},
            {"room", to_double(row.limit - row.exposure)},
            {"usage", usage_of(row)},
            {"unabsorbed", to_double(row.unabsorbed)},
            {"cash", to_double(row.cash)},
            {"cover", row.cover},
            {"run_age_s", seconds_in(row.run_age)}};
}

}  // namespace

std::string overview_json(const Snapshot& snapshot, Access access) {
    const auto desk_json = [](const auto& each) {
        Json json = json_of(each.second);
        json["name"] = each.first;
        return json;
    };
    const auto sample_json = [&](const Sample& sample) {
        Json json = rates_of(sample.traffic);
        json.update({{"age_s", seconds_in(Duration{snapshot.wall_ns - sample.wall_ns})},
                     {"shocked", sample.shocked}});
        return json;
    };
    const auto node_json = [](const NodeHealth& node) {
        return Json{{"name", node.name}, {"up", node.up}, {"uptime_s", node.uptime / 1s}};
    };
    return text_of(
        {{"time", operate::time_text(snapshot.wall_ns)},
         {"role", access == Access::operate ? "operator" : "viewer"},
         {"firm", json_of(snapshot.firm)},
         {"storm", {{"shocked", snapshot.firm.shocked}, {"peak", snapshot.storm_peak}}},
         {"rules", rules_of(snapshot)},
         {"recent", recent_of(snapshot)},
         {"trend", list_of(snapshot.trend, sample_json)},
         {"desks", list_of(snapshot.desks, desk_json)},
         {"gateways", gateways_of(snapshot)},
         {"held", held_of(snapshot)},
         {"shards", list_of(snapshot.shards, [](const Shard& each) { return json_of(each); })},
         {"nodes", list_of(snapshot.nodes, node_json)}});
}

Result<std::string> accounts_json(const Snapshot& snapshot, const Query& query) {
    return select_accounts(snapshot, query).map([&](const AccountPage& page) {
        const auto row_json = [&](const AccountRow* row) {
            return json_of(*row, *snapshot.reference);
        };
        return text_of({{"matching", page.matching}, {"accounts", list_of(page.rows, row_json)}});
    });
}

std::string account_json(const AccountDetail& detail, const Reference& reference) {
    Json json = json_of(detail.row, reference);
    json["holders"] = list_of(detail.holders, [](const HolderRow& row) {
        return holder_json(row.incarnation, row.state, {to_double(row.held), to_double(row.free)});
    });
    json["positions"] = list_of(detail.positions, [&](const Position& position) {
        return Json{{"symbol", operate::symbol_of(reference, position.instrument)},
                    {"quantity", position.quantity}};
    });
    return text_of(json);
}

std::string actions_json(const Snapshot& snapshot) {
    const auto action_json = [](const Action& action) {
        return Json{{"id", operate::id_text(action.id)},
                    {"time", operate::time_text(action.wall_ns)},
                    {"who", action.who},
                    {"what", action.what},
                    {"why", action.why}};
    };
    return text_of({{"actions", list_of(snapshot.actions, action_json)}});
}

std::string receipt_json(const operate::Receipt& receipt) {
    const bool in_force = receipt.state == CommandState::in_force;
    return text_of({{"id", operate::id_text(receipt.id)},
                    {"state", !receipt.state ? "unknown"
                              : in_force     ? "in_force"
                                             : "saved"},
                    {"shards_waiting", receipt.shards_waiting},
                    {"message", operate::describe(receipt)}});
}

}  // namespace headroom::console
