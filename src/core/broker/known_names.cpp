#include "broker/known_names.h"

#include <fmt/ranges.h>
#include <xxhash.h>

namespace headroom::broker {
namespace {

constexpr std::size_t names_shown_max = 10;

std::uint64_t digest_of(const Reference& reference) {
    std::uint64_t digest = 0;
    const auto add = [&](std::string_view name, const auto& terms) {
        digest = XXH3_64bits_withSeed(name.data(), name.size(), digest);
        digest = XXH3_64bits_withSeed(terms.data(), sizeof terms, digest);
    };
    for (std::uint32_t index = 0; index < reference.extent().instruments; ++index) {
        const InstrumentId id = reference.id_at(index);
        if (!reference.is_listed(id)) continue;
        const Contract contract = reference.contract(id);
        add(reference.symbol(id), std::array{contract.multiplier, contract.strike});
    }
    for (std::uint32_t place = 0; place < reference.extent().accounts; ++place)
        add(reference.account_name(AccountId{place}),
            std::array{reference.generation_at(AccountId{place})});
    return digest;
}

std::string first_of(std::span<const std::string> names) {
    const std::size_t shown = std::min(names.size(), names_shown_max);
    return fmt::format("{}{}", fmt::join(names.first(shown), ", "),
                       shown < names.size() ? " and more" : "");
}

std::string first_of(std::span<const std::pair<InstrumentId, std::string>> symbols) {
    std::vector<std::string> names;
    for (const auto& [id, symbol] : symbols) names.push_back(symbol);
    return first_of(names);
}

Result<> check_accounts(std::span<const std::string> known, std::span<const Account> added) {
    for (std::size_t at = 0; at < std::min(known.size(), added.size()); ++at) {
        if (known[at] == added[at].name) continue;
        return failure("has {} in the place that {} would take; first import {}, in that order",
                       known[at], added[at].name, first_of(known));
    }
    return {};
}

}  // namespace

KnownNames KnownNames::in(const Reference& reference, KnownNamesQuery query) {
    KnownNames names{reference.extent(), reference.edition(), digest_of(reference)};
    for (const InstrumentId id : reference.ids_beyond(query.extent)) {
        if (reference.is_listed(id) && names.symbols.size() < names_max)
            names.symbols.emplace_back(id, reference.symbol(id));
    }
    for (std::uint32_t place = query.extent.accounts;
         place < names.extent.accounts && names.accounts.size() < names_max; ++place)
        names.accounts.emplace_back(reference.account_name(AccountId{place}));
    return names;
}

Result<> KnownNames::check_same(const Reference& ledger) const {
    if (!symbols.empty())
        return failure("knows of the import of {}, which is lost", first_of(symbols));
    if (!accounts.empty())
        return failure("knows of the import of {}, which is lost", first_of(accounts));
    if (go_beyond(ledger.extent(), ledger.edition()))
        return failure("knows of renames, splits or loads that are lost");
    if (digest == digest_of(ledger)) return {};
    return failure("has other names or contracts than the ledger");
}

Result<> KnownNames::check_import(const Reference& ledger, const Command& command) const {
    const Revision none;
    const Revision& revision = command.revision.empty() ? none : command.revision.front();
    const std::map<InstrumentId, std::string> known(symbols.begin(), symbols.end());
    Reference next = ledger;
    for (const Instrument& each :
         command.instruments.empty() ? revision.instruments : command.instruments) {
        const auto id = next.add(each);
        const auto found = id ? known.find(*id) : known.end();
        if (found == known.end() || found->second == each.symbol) continue;
        return failure("has {} in the place that {} would take; first import {}, in that order",
                       found->second, each.symbol, first_of(symbols));
    }
    return check_accounts(accounts,
                          command.accounts.empty() ? revision.accounts : command.accounts);
}

}  // namespace headroom::broker
