#include "console/documents.h"

#include <boost/algorithm/string/predicate.hpp>

#include "base/parse.h"
#include "client/names.h"
#include "console/account_page.h"
#include "console/credit_page.h"
#include "console/json.h"
#include "model/run.h"
#include "operate/blockers.h"
#include "operate/fields.h"
#include "operate/terms_words.h"
#include "operate/words.h"

namespace headroom::console {
namespace {

constexpr Duration recent_span = 10s;
constexpr std::size_t prices_listed_max = 50;
constexpr std::size_t lines_listed_max = 20'000;

// A sum that lacks some accounts would pass for the whole, but those that are known still alert.
Json json_of(const Totals& totals) {
    const Json flagged{{"deficits", totals.deficits}, {"killed", totals.killed},
                       {"stopped", totals.stopped},   {"warnings", totals.warnings},
                       {"alarms", totals.alarms},     {"with_held_fills", totals.with_held_fills},
                       {"shocked", totals.shocked},   {"limits_pending", totals.limits_pending},
                       {"move", totals.move}};
    Json json{{"equity", totals.equity},
              {"margin", totals.margin},
              {"limit", totals.limit},
              {"held", totals.held},
              {"exposure", totals.exposure},
              {"unaccounted", totals.unaccounted},
              {"price_cost", totals.price_cost},
              {"room", totals.room},
              {"shortfall", totals.shortfall},
              {"usage", operate::usage_of(totals.backing, totals.unused)},
              {"deficit", totals.deficit},
              {"oldest_run_s", seconds_in(totals.oldest_run)}};
    json.update(flagged);
    if (totals.unknown != 0) std::fill(json.begin(), json.end(), nullptr);
    json.update(
        {{"accounts", totals.accounts}, {"unknown", totals.unknown}, {"at_least", flagged}});
    return json;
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
        const auto is_held_back = [&, number = index](const auto& held) {
            return operate::is_silent(held.first.second) && gateway_of(held.first.first) == number;
        };
        const bool is_known = snapshot.hears_every_shard() && view &&
                              (leased != snapshot.holdings.end() ||
                               std::ranges::none_of(snapshot.holdings, is_held_back));
        const Holding holding = leased == snapshot.holdings.end() ? Holding{} : leased->second;
        Json json =
            rates_of(traffic == snapshot.gateway_traffic.end() ? Traffic{} : traffic->second);
        json.update({{"gateway", index},
                     {"state", !view                       ? "down"
                               : known.ready == 0          ? "not_ready"
                               : snapshot.is_killed(index) ? "killed"
                                                           : "ready"},
                     {"open_orders", known_if(view.has_value(), known.open_orders)},
                     {"held", known_if(is_known, holding.held)},
                     {"free", known_if(is_known, holding.free)}});
        return json;
    });
}

Json holder_json(Incarnation incarnation, HolderState state, Holding holding) {
    return {{"gateway", state == HolderState::adopted ? Json() : Json(gateway_of(incarnation))},
            {"incarnation", operate::id_text(raw(incarnation))},
            {"state", operate::state_name(state)},
            {"why", operate::why_held(state)},
            {"held", holding.held},
            {"free", known_if(!operate::is_silent(state), holding.free)}};
}

Json held_of(const Snapshot& snapshot) {
    Json list = Json::array();
    for (const auto& [key, holding] : snapshot.holdings) {
        if (key.second != HolderState::leased)
            list.push_back(holder_json(key.first, key.second, holding));
    }
    return list;
}

Json json_of(const Controls& controls) {
    return {{"quantity_max", controls.quantity_max},
            {"value_max", to_double(controls.value_max)},
            {"price_collar", controls.price_collar},
            {"duplicates_max", controls.duplicates_max},
            {"orders_per_s_max", controls.orders_per_s_max},
            {"position_max", controls.position_max}};
}

Json kills_of(const Snapshot& snapshot) {
    return list_of(snapshot.halts, [&](const HaltRow& halt) {
        return Json{{"scope", operate::scope_names.at(raw(halt.scope))},
                    {"target", operate::target_of(halt, *snapshot.reference)},
                    {"cancel", halt.cancels != 0}};
    });
}

// Only shard 0 counts.
Json traders_of(const Snapshot& snapshot) {
    return list_of(snapshot.shards.front().view.traders, [](const TraderRow& trader) {
        return Json{{"name", trader.name},
                    {"executions", trader.executions},
                    {"executions_max", trader.executions_max},
                    {"latched", trader.latched != 0},
                    {"killed", trader.killed != 0}};
    });
}

bool is_own_control(const TermsKey& key) {
    return key.layer == Layer::controls &&
           key.reach == (key.scope == Scope::firm ? Reach::symbol : Reach::all);
}

Json own_json(const TermsRow& row, const std::vector<std::string>& desks,
              const Reference& reference) {
    const TermsKey& key = row.key;
    const auto bound = [&](Term term) {
        return row.values[term] == term::unlimited ? 0
                                                   : std::max<std::int64_t>(row.values[term], 0);
    };
    const Controls controls{bound(Term::quantity_max),
                            Money{bound(Term::value_max)},
                            to_double(Price{bound(Term::price_collar)}),
                            static_cast<std::uint32_t>(bound(Term::duplicates_max)),
                            static_cast<std::uint32_t>(bound(Term::orders_per_s_max)),
                            bound(Term::position_max)};
    return {
        {"scope",
         operate::scope_names.at(raw(key.scope == Scope::firm ? Scope::instrument : key.scope))},
        {"target", key.scope == Scope::firm ? operate::symbol_of(reference, key.instrument)
                   : key.scope == Scope::desk
                       ? desks.at(key.owner)
                       : operate::account_name(reference, AccountId{key.owner})},
        {"until",
         known_if(key.until != Until::changed, operate::trimmed(operate::until_text(key.until)))},
        {"controls", json_of(controls)}};
}

Json rules_of(const Snapshot& snapshot) {
    const ShardView* view = snapshot.standing();
    if (view == nullptr) return nullptr;
    const Reference& reference = *snapshot.reference;
    const auto symbol = [&](InstrumentId id) { return operate::symbol_of(reference, id); };
    Json own = Json::array();
    Json timed = Json::array();
    Json by_hand = Json::array();
    for (const Shard& shard : snapshot.shards) {
        const TermsList list =
            wire::decode<TermsList>(shard.view.terms_by_hand).value_or(TermsList{});
        for (const TermsRow& row : list.rows) {
            if (&shard.view != view && row.key.scope != Scope::account) continue;
            const bool is_timed = row.key.until != Until::changed;
            if (is_own_control(row.key) && is_timed)
                timed.push_back(own_json(row, list.desks, reference));
            is_own_control(row.key) && !is_timed
                ? own.push_back(own_json(row, list.desks, reference))
                : by_hand.push_back(operate::describe(row, list.desks, reference));
        }
    }
    return {{"day", view->day},
            {"day_closed", view->day_closed != 0},
            {"controls", json_of(view->controls)},
            {"own_controls", own},
            {"timed_controls", timed},
            {"terms_by_hand", by_hand},
            {"restricted", list_of(view->restricted, symbol)},
            {"traders", traders_of(snapshot)},
            {"closable", list_of(view->closable, symbol)},
            {"kills", kills_of(snapshot)}};
}

Json json_of(const Proposal& proposal) {
    return {{"id", operate::id_text(proposal.id)},
            {"time", operate::time_text(proposal.wall_ns)},
            {"who", proposal.login},
            {"what", proposal.what},
            {"has_lines", proposal.lines != nullptr},
            {"why", proposal.request.fields.at("why")}};
}

Json json_of(const Shard& shard) {
    return {{"leader", shard.leader ? Json(node_name(*shard.leader)) : Json()},
            {"opened", shard.view.opened != 0},
            {"prices_fresh", shard.view.prices_fresh != 0},
            {"epoch", shard.view.epoch},
            {"risk_workers", shard.view.risk_workers},
            {"runs_failing", shard.view.runs_failing},
            {"commands_lacking", shard.commands_lacking}};
}

Json json_of(const AccountRow& row, const Reference& reference, const Levels& levels,
             OwnCredit credit = {}) {
    const Account& account = reference.account(row.account);
    const auto figure = [&](Money amount) { return known_if(row.valued != 0, to_double(amount)); };
    return {{"id", raw(row.account)},
            {"name", account.name},
            {"desk", account.desk},
            {"flags", flags_of(row, levels, credit)},
            {"credit_left", known_if(credit.left != money_max, to_double(credit.left))},
            {"credit_usage", credit.usage},
            {"stop", known_if(row.stop != Reason::none, name_of(row.stop))},
            {"why_stopped", known_if(row.stop != Reason::none, operate::why_stopped(row.stop))},
            {"equity", figure(row.equity)},
            {"cap", known_if(row.cap != money_max, to_double(row.cap))},
            {"margin", figure(row.margin)},
            {"limit", to_double(row.limit)},
            {"capacity", to_double(row.capacity)},
            {"held", to_double(row.held)},
            {"exposure", to_double(operate::known_exposure(row))},
            {"unaccounted", to_double(row.unaccounted)},
            {"exposure_min", to_double(row.exposure_min)},
            {"price_cost", to_double(row.limit - row.capacity)},
            {"move", row.move},
            {"room", to_double(row.room)},
            {"usage", operate::usage_of(row)},
            {"unabsorbed", to_double(row.unabsorbed)},
            {"held_fills", row.held_fills},
            {"cash", to_double(row.cash)},
            {"cover", row.cover},
            {"run_age_s", seconds_in(row.run_age)}};
}

// A gateway knows only a bound on what a credit limit had left. While the limit would still block
// the order, its present figure says more.
Json left_now(const DenialRow& denial, std::span<const operate::CreditLine> credit) {
    for (const operate::CreditLine& line : credit) {
        const Money left = std::max(line.limit - line.used(), Money{});
        if (block_for(line.kind) == denial.reason && left < denial.charge &&
            operate::limit_name(line).ends_with(" of " + denial.limit_of))
            return to_double(left);
    }
    return nullptr;
}

Json json_of(const operate::Activity& activity, const Reference& reference,
             std::span<const operate::CreditLine> credit) {
    const auto order_json = [&](const std::pair<std::uint32_t, OpenOrderRow>& each) {
        const auto& [gateway, order] = each;
        return Json{{"gateway", gateway},
                    {"side", side_name(order.side)},
                    {"quantity", order.open},
                    {"symbol", operate::symbol_of(reference, order.instrument)},
                    {"price", known_if(!operate::is_stand_in(order.price), to_double(order.price))},
                    {"closes", order.closes != 0},
                    {"leg", known_if(order.leg != 0, order.leg)},
                    {"legs", known_if(order.leg != 0, order.legs)},
                    {"held", to_double(order.held)}};
    };
    const auto denial_json = [&](const DenialRow& denial) {
        // Beside any other limit, the account's own margin would seem to say that the order fits.
        const bool is_of_margin = operate::is_for_want_of_budget(denial);
        const std::string limit = operate::limit_behind(denial);
        return Json{{"order", client::text_of(operate::order_id_of(denial))},
                    {"time", operate::time_text(denial.wall_ns)},
                    {"side", side_name(denial.side)},
                    {"quantity", denial.quantity},
                    {"symbol", operate::symbol_of(reference, denial.instrument)},
                    {"price", known_if(denial.price != market_price, to_double(denial.price))},
                    {"reason", name_of(denial.reason)},
                    {"meaning", operate::meaning_of(denial.reason)},
                    {"limit", known_if(!limit.empty(), limit)},
                    {"left_now", left_now(denial, credit)},
                    {"needed",
                     known_if(is_of_margin || denial.room != money_max, to_double(denial.charge))},
                    {"gateway_free", known_if(is_of_margin, to_double(denial.free))},
                    {"room", known_if(denial.room != money_max, to_double(denial.room))}};
    };
    return {{"open_orders", list_of(activity.orders, order_json)},
            {"more_open_orders", activity.has_more_orders},
            {"denials", list_of(activity.denials, denial_json)},
            {"denials_from",
             known_if(activity.denials_from_ns != 0, operate::time_text(activity.denials_from_ns))},
            {"gateways_silent", activity.silent}};
}

}  // namespace

std::string overview_json(const Snapshot& snapshot, const Caller& caller,
                          const std::vector<Proposal>& proposals,
                          const std::vector<SettledProposal>& settled) {
    std::vector<operate::CreditLine> credit = operate::lines_of(snapshot.credit);
    std::erase_if(credit, [](const auto& line) { return line.row->level < CreditLevel::desk; });
    Json firm = json_of(snapshot.firm);
    firm["credit_left"] = credit_left(credit);
    const auto symbol = [&](InstrumentId id) {
        return operate::symbol_of(*snapshot.reference, id);
    };
    const auto desk_json = [&](const auto& each) {
        Json json = json_of(each.second);
        json["credit_left"] = credit_left(credit, each.first);
        const auto own = snapshot.desks_credit.find(each.first);
        json["credit_usage"] = own != snapshot.desks_credit.end() ? own->second.usage : 0;
        json["name"] = each.first;
        return json;
    };
    const auto sample_json = [&](const Sample& sample) {
        Json json = rates_of(sample.traffic);
        json.update({{"age_s", seconds_in(Duration{snapshot.wall_ns - sample.wall_ns})},
                     {"shocked", sample.shocked}});
        return json;
    };
    const auto settled_json = [](const SettledProposal& each) {
        return Json{
            {"id", operate::id_text(each.id)}, {"approved", each.is_approved}, {"how", each.how}};
    };
    const auto node_json = [&](const NodeHealth& node) {
        const std::int64_t left_s = node.certificate_end_s - Duration{snapshot.wall_ns} / 1s;
        return Json{{"name", node.name},
                    {"up", node.up},
                    {"trouble", known_if(!node.trouble.empty(), node.trouble)},
                    {"uptime_s", node.uptime / 1s},
                    {"certificate_left_s", known_if(node.certificate_end_s != 0, left_s)}};
    };
    return text_of(
        {{"time", operate::time_text(snapshot.wall_ns)},
         {"shadow", snapshot.is_shadow},
         {"role", caller.access == Access::operate ? "operator" : "viewer"},
         {"login", known_if(!caller.login.empty(), caller.login)},
         {"levels", {{"warn_at", snapshot.levels.warn_at}, {"alarm_at", snapshot.levels.alarm_at}}},
         {"kills", kills_of(snapshot)},
         {"proposals", list_of(proposals, [](const Proposal& each) { return json_of(each); })},
         {"settled", list_of(settled, settled_json)},
         {"firm", firm},
         {"doubted", list_of(snapshot.doubted, symbol)},
         {"credit", credit_summary(snapshot)},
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
            return json_of(*row, *snapshot.reference, snapshot.levels,
                           snapshot.credit_of(row->account));
        };
        return text_of({{"matching", page.matching},
                        {"unknown", page.unknown},
                        {"accounts", list_of(page.rows, row_json)}});
    });
}

std::string account_json(const operate::AccountReport& report, const Reference& reference,
                         const Levels& levels, const CreditView& credit) {
    Json json = json_of(report.detail.row, reference, levels);
    json["credit"] = credit_over(credit, reference, report.detail.row.account, levels);
    json.update(json_of(report.activity, reference,
                        operate::lines_over(credit, reference, report.detail.row.account)));
    json["holders"] = list_of(report.detail.holders, [](const HolderRow& row) {
        return holder_json(row.incarnation, row.state, {to_double(row.held), to_double(row.free)});
    });
    json["terms"] = operate::terms_lines(report.detail.terms, reference);
    json["adopted_use"] = to_double(report.detail.adopted_use);
    json["adopted_orders"] = list_of(report.detail.adopted, [&](const AdoptedRow& row) {
        return Json{{"side", side_name(row.side)},
                    {"quantity", row.open},
                    {"symbol", operate::symbol_of(reference, row.instrument)},
                    {"price", to_double(row.price_min)},
                    {"price_max", to_double(row.price_max)}};
    });
    json["positions"] = list_of(report.positions, [&](const operate::PricedPosition& each) {
        return Json{{"symbol", operate::symbol_of(reference, each.position.instrument)},
                    {"quantity", each.position.quantity}};
    });
    json["prices"] = list_of(report.positions, [&](const operate::PricedPosition& each) {
        return Json{{"price", each.price},
                    {"value", each.value},
                    {"move", known_if(each.move.has_value(), each.move.value_or(0))}};
    });
    json["prices_fresh"] = report.prices.are_fresh();
    return text_of(json);
}

Result<std::string> prices_json(const Snapshot& snapshot, Query query) {
    const std::string search = operate::trimmed(query["search"]);
    if (query.size() != 1) return failure("prices take only 'search'");
    const Reference& reference = *snapshot.reference;
    const auto move_of = [&](const Contract& contract) {
        return operate::move_from(contract.opening_price, snapshot.prices.of(contract)).value_or(0);
    };
    const auto is_alike = [](unsigned char a, unsigned char b) {
        return std::toupper(a) == std::toupper(b);
    };
    std::vector<std::tuple<double, std::string_view, InstrumentId>> found;
    for (const InstrumentId id :
         search.empty() ? reference.underlyings() : reference.ids_beyond({})) {
        const std::string_view symbol = reference.symbol(id);
        if (std::search(symbol.begin(), symbol.end(), search.begin(), search.end(), is_alike) !=
            symbol.end())
            found.emplace_back(-std::abs(move_of(reference.instrument(id).contract)), symbol, id);
    }
    const std::size_t count =
        snapshot.standing() == nullptr ? 0 : std::min(found.size(), prices_listed_max);
    std::ranges::partial_sort(found, found.begin() + count);
    const auto price_json = [&](const auto& ranked) {
        const auto id = std::get<InstrumentId>(ranked);
        const Instrument each = reference.instrument(id);
        const Contract contract = snapshot.prices.live(id, each.contract);
        return Json{{"symbol", each.symbol},
                    {"price", model::value_of(contract, snapshot.prices.of(each.contract))},
                    {"doubted", snapshot.doubted.contains(id) ||
                                    snapshot.doubted.contains(each.contract.underlying)},
                    {"move", move_of(each.contract)}};
    };
    return text_of({{"fresh", snapshot.prices.are_fresh()},
                    {"prices", list_of(std::span(found).first(count), price_json)}});
}

std::string locates_json(const std::vector<operate::Locate>& locates) {
    const auto json_of = [](const operate::Locate& each) {
        const auto shares = parse_number<Quantity>(each.located);
        return Json{{"account", each.account},
                    {"symbol", each.symbol},
                    {"located", shares ? Json(*shares) : Json(each.located)},
                    {"sold", each.sold}};
    };
    return text_of({{"locates", list_of(locates, json_of)}});
}

std::string what_if_json(const operate::WhatIf& what_if) {
    const auto figures_json = [](const operate::Figures& figures) {
        return Json{{"equity", to_double(figures.equity)},
                    {"margin", to_double(figures.margin)},
                    {"room", to_double(figures.room)},
                    {"usage", figures.usage}};
    };
    const auto order_json = [](const operate::OrderFit& order) {
        constexpr std::array verdicts{"yes", "maybe", "no"};
        const auto& [min, max] = order.largest;
        return Json{{"quantity", order.lots},
                    {"fits", verdicts.at(raw(order.verdict()))},
                    {"bound_by", known_if(!order.bound_by.empty(), order.bound_by)},
                    {"largest_sure", min},
                    {"largest", known_if(max.has_value(), max.value_or(0))}};
    };
    return text_of({{"now", figures_json(what_if.now)},
                    {"order", what_if.order ? order_json(*what_if.order) : Json()},
                    {"unaccounted", to_double(what_if.unlisted)},
                    {"notes", operate::notes_on(what_if)},
                    {"then", figures_json(what_if.then)},
                    {"prices_fresh", what_if.prices_fresh}});
}

std::string actions_json(const ActionPage& page) {
    const auto action_json = [](const Action& action) {
        return Json{{"id", operate::id_text(action.id)},
                    {"time", operate::time_text(action.wall_ns)},
                    {"who", action.who},
                    {"what", action.what},
                    {"why", action.why}};
    };
    return text_of({{"actions", list_of(page.actions, action_json)}, {"older", page.has_older}});
}

std::string state_json(std::uint64_t id, std::string_view state, std::string_view message) {
    return text_of({{"id", operate::id_text(id)}, {"state", state}, {"message", message}});
}

// The lines to check come last, and so the first are left out.
std::string with_lines(const std::string& document, std::span<const std::string> lines) {
    const std::size_t left_out = lines.size() - std::min(lines.size(), lines_listed_max);
    Json json = Json::parse(document);
    Json& listed = json["lines"] = Json::array();
    if (left_out != 0) listed.push_back(fmt::format("({} lines are left out)", left_out));
    for (const std::string& line : lines.subspan(left_out)) listed.push_back(line);
    return text_of(json);
}

std::string receipt_json(const operate::Receipt& receipt) {
    const bool in_force = receipt.state == CommandState::in_force;
    const bool has_warning = !in_force || receipt.changed_nothing || receipt.may_be_mistyped ||
                             !receipt.warning.empty() || !receipt.still_stopped_by.empty() ||
                             !receipt.not_cancelled_at.empty() || !receipt.shards_keeping.empty();
    return text_of({{"id", operate::id_text(receipt.id)},
                    {"state", !receipt.state ? "unknown"
                              : in_force     ? "in_force"
                                             : "saved"},
                    {"changed_nothing", receipt.changed_nothing},
                    {"has_warning", has_warning},
                    {"shadow", receipt.is_shadow},
                    {"shards_waiting", receipt.shards_waiting},
                    {"still_stopped_by",
                     known_if(!receipt.still_stopped_by.empty(), receipt.still_stopped_by)},
                    {"message", operate::describe(receipt)}});
}

}  // namespace headroom::console
