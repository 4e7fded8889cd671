#include "node/model_lines.h"

#include "console/json.h"
#include "csv/reference_files.h"

namespace headroom::node {
namespace {

using console::Json;

constexpr int contract_version = 1;

Json json_of(const model::Holding& holding, const HoldingNames& names) {
    const Contract contract = in_delivered_units(holding.contract);
    const double price = to_double(holding.underlying_price);
    Json json{{"symbol", names.symbol},
              {"underlying", names.underlying},
              {"sector", names.sector},
              {"kind", csv::word_for(contract.kind)},
              {"quantity", holding.quantity},
              {"multiplier", contract.multiplier},
              {"underlying_price", price},
              {"scan_size", model::scan_size(contract, price)},
              {"value", model::value_of(contract, holding.underlying_price)}};
    if (contract.is_option()) {
        json.update({{"strike", contract.strike},
                     {"expiry_days", model::days_left(contract)},
                     {"volatility", contract.volatility}});
    }
    if (contract.carry_rate != 0 || contract.carry_yield != 0) {
        json.update({{"carry_rate", Contract::carry_unit * contract.carry_rate},
                     {"carry_yield", Contract::carry_unit * contract.carry_yield}});
    }
    return json;
}

// Short, and on one line whatever the program wrote.
std::string excerpt(std::string_view text) { return console::text_of(text.substr(0, 200)); }

// A missing list is empty.
template <class Element>
bool read_list(const Json& list, bool (Json::*is_element)() const, std::vector<Element>& elements) {
    if (list.is_null()) return true;
    if (!list.is_array() || !std::ranges::all_of(list, is_element)) return false;
    list.get_to(elements);
    return true;
}

Result<std::vector<model::GroupFigures>> read_groups(Json& list) {
    if (!list.is_array()) return failure("its answer has no list of groups");
    std::vector<model::GroupFigures> groups;
    for (Json& each : list) {
        model::GroupFigures& group = groups.emplace_back();
        if (!each.is_object() || !read_list(each["slack"], &Json::is_number, group.slack) ||
            !read_list(each["underlyings"], &Json::is_string, group.underlyings) ||
            group.underlyings.empty()) {
            return failure("group {} needs a list of underlyings, and a list of numbers as slack",
                           groups.size() - 1);
        }
    }
    return groups;
}

}  // namespace

std::string question_line(std::uint64_t id, const model::Portfolio& portfolio,
                          const RunNames& names) {
    Json holdings = Json::array();
    for (std::size_t place = 0; place < portfolio.holdings.size(); ++place) {
        holdings.push_back(json_of(portfolio.holdings[place], names.holdings[place]));
    }
    return console::text_of({{"version", contract_version},
                             {"id", id},
                             {"account", names.account},
                             {"cash", to_double(portfolio.cash)},
                             {"equity", to_double(model::equity_of(portfolio).value_or(Money{}))},
                             {"holdings", std::move(holdings)}}) +
           '\n';
}

Result<model::Figures> read_answer(std::uint64_t id, std::string_view line) {
    Json answer = Json::parse(line, nullptr, false);
    if (!answer.is_object()) return failure("its answer is not a JSON object: {}", excerpt(line));
    if (answer["id"] != id) return failure("its answer lacks the id {}: {}", id, excerpt(line));
    if (const Json& error = answer["error"]; !error.is_null()) {
        return model::Figures{
            .refusal = excerpt(error.is_string() ? error.get_ref<const std::string&>() : line)};
    }
    if (!answer["limit"].is_number()) return failure("its answer has no limit: {}", excerpt(line));
    model::Figures figures{.limit = answer["limit"].get<double>()};
    if (!read_list(answer["slack"], &Json::is_number, figures.slack)) {
        return failure("its slack is not a list of numbers");
    }
    figures.groups = read_groups(answer["groups"]);
    return figures;
}

}  // namespace headroom::node
