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

using Numbers = std::initializer_list<std::pair<const char*, double*>>;

// One that is missing keeps its default. A misspelt one must not, as that would lose its charge.
Result<> read_numbers(const Json& object, Numbers numbers,
                      std::initializer_list<std::string_view> others) {
    for (const auto& [name, value] : object.items()) {
        if (std::ranges::count(others, name) != 0) continue;
        const auto known = std::ranges::find(numbers, name, &Numbers::value_type::first);
        if (known == numbers.end()) return failure("has the unknown field {}", excerpt(name));
        if (!value.is_number()) return failure("needs a number for its {}", name);
        *known->second = value.get<double>();
    }
    return {};
}

Result<> read_array_group(Json& json, model::ArrayGroup& group) {
    if (!json.is_object() || !json["instruments"].is_array())
        return failure("needs a list of instruments");
    for (Json& each : json["instruments"]) {
        model::LotArray& lot = group.instruments.emplace_back();
        if (!each.is_object() || !each["symbol"].is_string() || !each["losses"].is_array() ||
            !read_list(each["losses"], &Json::is_number, lot.losses)) {
            return failure("needs a symbol and a list of numbers as losses, for instrument {}",
                           group.instruments.size() - 1);
        }
        each["symbol"].get_to(lot.symbol);
        const Numbers numbers{{"delta", &lot.delta},
                              {"charge", &lot.charge},
                              {"long_minimum", &lot.long_minimum},
                              {"short_minimum", &lot.short_minimum}};
        if (auto read = read_numbers(each, numbers, {"symbol", "losses"}); !read)
            return failure("has {}, which {}", excerpt(lot.symbol), read.error());
    }
    return read_numbers(
        json,
        {{"rank", &group.rank}, {"offset", &group.offset}, {"spread_charge", &group.spread_charge}},
        {"name", "instruments"});
}

Result<model::Figures> read_arrays(Json& answer) {
    if (!answer["groups"].is_array()) return failure("its answer has no list of groups");
    if (!answer["limit"].is_null() && !answer["limit"].is_number())
        return failure("its limit is not a number");
    model::Figures figures{.limit = answer["limit"].is_null() ? HUGE_VAL
                                                              : answer["limit"].get<double>()};
    for (Json& each : answer["groups"]) {
        if (auto read = read_array_group(each, figures.arrays.emplace_back()); !read)
            return failure("group {} {}", figures.arrays.size() - 1, read.error());
    }
    return figures;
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

Result<model::Figures> read_answer(std::uint64_t id, std::string_view line, model::Source source) {
    Json answer = Json::parse(line, nullptr, false);
    if (!answer.is_object()) return failure("its answer is not a JSON object: {}", excerpt(line));
    if (answer["id"] != id) return failure("its answer lacks the id {}: {}", id, excerpt(line));
    if (const Json& error = answer["error"]; !error.is_null()) {
        return model::Figures{
            .refusal = excerpt(error.is_string() ? error.get_ref<const std::string&>() : line)};
    }
    if (source == model::Source::arrays) return read_arrays(answer);
    if (!answer["limit"].is_number()) return failure("its answer has no limit: {}", excerpt(line));
    model::Figures figures{.limit = answer["limit"].get<double>()};
    if (!read_list(answer["slack"], &Json::is_number, figures.slack)) {
        return failure("its slack is not a list of numbers");
    }
    figures.groups = read_groups(answer["groups"]);
    return figures;
}

}  // namespace headroom::node
