#include "workload/recipe.h"

#include "protocol/reference.h"

namespace headroom::workload {

Recipe large_recipe(std::uint32_t accounts) {
    return {.kind = Kind::large,
            .seconds = 10,
            .orders_per_s = std::max(1.0, accounts / 10.0),
            .accounts = accounts,
            .instruments = 2 * std::clamp(accounts, 50U, 1'000'000U),
            .shock_shape = ShockShape::name};
}

const std::map<std::string, Kind>& kinds_by_name() {
    static const std::map<std::string, Kind> kinds{
        {"peak", Kind::peak},   {"fragmentation", Kind::fragmentation},
        {"shock", Kind::shock}, {"chaos", Kind::chaos},
        {"day", Kind::day},     {"tight", Kind::tight},
        {"full", Kind::full},   {"hostile", Kind::hostile},
        {"large", Kind::large}, {"spreads", Kind::spreads}};
    return kinds;
}

const std::map<std::string, ShockShape>& shock_shapes_by_name() {
    static const std::map<std::string, ShockShape> shapes{{"market", ShockShape::market},
                                                          {"sector", ShockShape::sector},
                                                          {"name", ShockShape::name},
                                                          {"drift", ShockShape::drift},
                                                          {"second-leg", ShockShape::second_leg},
                                                          {"rebound", ShockShape::rebound},
                                                          {"hover", ShockShape::hover},
                                                          {"bad-print", ShockShape::bad_print},
                                                          {"gap", ShockShape::gap}};
    return shapes;
}

const std::map<std::string, Rush>& rushes_by_name() {
    static const std::map<std::string, Rush> rushes{{"bell", Rush::bell},
                                                    {"requote", Rush::requote},
                                                    {"fills", Rush::fills},
                                                    {"makers", Rush::makers}};
    return rushes;
}

Result<> validate(const Recipe& recipe) {
    struct Range {
        std::string_view flag;
        double value, min, max;
    };
    for (const auto& [flag, value, min, max] : {
             Range{"--seconds", recipe.seconds, 0.01, 3600},
             Range{"--rate", recipe.orders_per_s, 1, 100e6},
             Range{"--tick-rate", recipe.ticks_per_s, 0, 20e6},
             Range{"--gateways", static_cast<double>(recipe.gateways), 1, gateways_max},
             Range{"--accounts", static_cast<double>(recipe.accounts), 1, 1e6},
             Range{"--hot-limit", recipe.hot_limit_orders, 1, 1e7},
             Range{"--shock-fall", recipe.shock_fall, -0.5, 0.15},
         }) {
        if (!(value >= min && value <= max)) {
            return failure("{} must be from {} to {}, not {}", flag, min, max, value);
        }
    }
    if (recipe.life_speed && recipe.kind != Kind::day)
        return failure("--life-speed is only for day");
    if (recipe.rush == Rush::makers) {
        if (recipe.kind != Kind::full) return failure("--rush makers is only for full");
    } else if (recipe.rush != Rush::none && recipe.kind != Kind::peak &&
               recipe.kind != Kind::tight && recipe.kind != Kind::shock &&
               recipe.kind != Kind::chaos) {
        return failure("--rush bell, requote and fills are only for peak, tight, shock and chaos");
    }
    if (recipe.routed && (recipe.kind == Kind::fragmentation || recipe.kind == Kind::hostile ||
                          recipe.kind == Kind::large)) {
        return failure("--routed is not for fragmentation, hostile or large");
    }
    if (recipe.routed && recipe.accounts < recipe.gateways)
        return failure("--routed needs an account for each gateway");
    if (recipe.kind != Kind::large) {
        return recipe.instruments == 0 ? Result<>() : failure("--instruments is only for large");
    }
    if (recipe.instruments < 100 || recipe.instruments > instruments_max) {
        return failure("--instruments must be from 100 to {}, not {}", instruments_max,
                       recipe.instruments);
    }
    return {};
}

}  // namespace headroom::workload
