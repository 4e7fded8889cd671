#include "operate/matching.h"

namespace headroom::operate {
namespace {

using OptionKey = std::tuple<InstrumentId, InstrumentKind, double, Price, Price>;

OptionKey key_of(const Contract& option) {
    return {option.underlying, option.kind, option.expiry_days, price_near(option.strike),
            price_near(option.multiplier)};
}

class Matcher {
public:
    Matcher(const Firm& firm, const csv::Statement& statement, const Plan& plan)
        : ours_(firm.reference),
          prices_(firm.market.believed),
          renamed_(firm.renamed),
          statement_(statement),
          stated_(statement.firm),
          plan_(plan),
          matches_(stated_.instruments().size()) {}

    std::vector<std::optional<InstrumentId>> match(std::span<const AccountDetail> books) && {
        by_former_symbol();
        by_symbol([&](InstrumentId id, InstrumentId own) {
            return !stated_.contract(id).is_option() && !succeeds(id, own);
        });
        by_holders(books, [&](InstrumentId id, InstrumentId own) {
            const Contract& next = stated_.contract(id);
            const Contract& last = ours_.contract(own);
            // A future under another symbol is another month's.
            return next.kind == InstrumentKind::stock && last.kind == next.kind &&
                   last.multiplier == next.multiplier &&
                   is_near(prices_[index_of(own)], next.opening_price);
        });
        const auto is_quoted_alike = [&](InstrumentId id, InstrumentId own) {
            const auto option = stated_option(id);
            return option && key_of(*option) == key_of(own_today(own)) &&
                   !statement_.with_deliverable.contains(stated_.instrument(id).symbol);
        };
        by_symbol([&](InstrumentId id, InstrumentId own) {
            const auto option = stated_option(id);
            return is_quoted_alike(id, own) ||
                   (option && key_of(in_delivered_units(*option)) ==
                                  key_of(in_delivered_units(own_today(own))));
        });
        by_terms();
        by_holders(books, is_quoted_alike);
        by_symbol([&](InstrumentId id, InstrumentId own) { return !succeeds(id, own); });
        return std::move(matches_);
    }

private:
    [[nodiscard]] Contract own_today(InstrumentId own) const {
        const auto found = plan_.own_days.find(own);
        return aged(ours_.contract(own),
                    found != plan_.own_days.end() ? found->second : plan_.revision.days);
    }
    [[nodiscard]] bool is_free(InstrumentId own) const {
        return !taken_.contains(own) && own_today(own).retired == 0;
    }
    // Ours is past its last day, and a later month has its symbol.
    [[nodiscard]] bool succeeds(InstrumentId id, InstrumentId own) const {
        const auto ends = [](const Contract& each) {
            return each.is_option() || each.has_last_day;
        };
        const Contract& next = stated_.contract(id);
        const Contract last = own_today(own);
        return ends(next) && next.retired == 0 && ends(last) && last.retired != 0 &&
               last.expiry_days == 0;
    }
    // On our id of its underlying.
    [[nodiscard]] std::optional<Contract> stated_option(InstrumentId id) const {
        Contract option = stated_.contract(id);
        const auto underlying = matches_[index_of(option.underlying)];
        if (!option.is_option() || !underlying || option.retired != 0) return std::nullopt;
        option.underlying = *underlying;
        return option;
    }
    void pair(InstrumentId id, InstrumentId own) {
        if (!matches_[index_of(id)] && taken_.insert(own).second) matches_[index_of(id)] = own;
    }

    template <class Fits>
    void by_symbol(const Fits& fits) {
        for (const InstrumentId id : stated_.ids_beyond({})) {
            if (matches_[index_of(id)]) continue;
            const auto own = ours_.find_instrument(stated_.instrument(id).symbol);
            if (own && fits(id, *own)) pair(id, *own);
        }
    }

    // An option's symbol may pass to another with the next split, so its terms decide.
    void by_former_symbol() {
        for (const auto& [former, present] : renamed_) {
            const auto id = stated_.find_instrument(former);
            const auto own = ours_.find_instrument(present);
            if (!id || !own || stated_.find_instrument(present) || !is_free(*own)) continue;
            const Contract& contract = ours_.contract(*own);
            if (!contract.is_option() && contract.kind == stated_.contract(*id).kind)
                pair(*id, *own);
        }
    }

    void by_terms() {
        std::multimap<OptionKey, InstrumentId> left;
        for (const InstrumentId own : ours_.ids_beyond({})) {
            if (!ours_.contract(own).is_option() || !is_free(own)) continue;
            left.emplace(key_of(in_delivered_units(own_today(own))), own);
        }
        for (const InstrumentId id : stated_.ids_beyond({})) {
            const auto option = stated_option(id);
            if (!option || matches_[index_of(id)]) continue;
            const auto [first, end] = left.equal_range(key_of(in_delivered_units(*option)));
            if (std::distance(first, end) != 1) continue;
            const bool is_another_series =
                statement_.with_root.contains(stated_.instrument(id).symbol) &&
                (option->has_own_root != ours_.contract(first->second).has_own_root ||
                 (option->has_own_root && stated_.root_of(id) != ours_.root_of(first->second)));
            if (!is_another_series) pair(id, first->second);
        }
    }

    // Most holders of one that the statement leaves out have as many of a new one. We would know of
    // the new one, had they traded it.
    template <class Fits>
    void by_holders(std::span<const AccountDetail> books, const Fits& fits) {
        std::map<InstrumentId, std::size_t> holders;
        std::map<std::pair<InstrumentId, InstrumentId>, std::size_t> votes;
        for (const Account& account : stated_.accounts()) {
            const auto known = ours_.find_account(account.name);
            if (!known) continue;
            std::multimap<Quantity, InstrumentId> unmatched;
            for (const Position& each : account.positions) {
                if (!matches_[index_of(each.instrument)])
                    unmatched.emplace(each.quantity, each.instrument);
            }
            for (const auto& [own, padding, lots] : books[raw(*known)].positions) {
                if (!is_free(own)) continue;
                ++holders[own];
                for (auto [each, end] = unmatched.equal_range(lots); each != end; ++each) {
                    if (fits(each->second, own)) ++votes[{each->second, own}];
                }
            }
        }
        std::erase_if(
            votes, [&](const auto& each) { return 2 * each.second <= holders[each.first.second]; });
        std::map<InstrumentId, int> of_stated;
        std::map<InstrumentId, int> of_own;
        for (const auto& [both, count] : votes) ++of_stated[both.first], ++of_own[both.second];
        for (const auto& [both, count] : votes) {
            if (of_stated[both.first] == 1 && of_own[both.second] == 1)
                pair(both.first, both.second);
        }
    }

    const Reference& ours_;
    const std::vector<Price>& prices_;
    const std::map<std::string, std::string>& renamed_;
    const csv::Statement& statement_;
    const Reference& stated_;
    const Plan& plan_;
    std::vector<std::optional<InstrumentId>> matches_;
    std::set<InstrumentId> taken_;
};

}  // namespace

std::vector<std::optional<InstrumentId>> match_instruments(const Firm& firm,
                                                           const csv::Statement& statement,
                                                           const Plan& plan) {
    return Matcher(firm, statement, plan).match(firm.books);
}

}  // namespace headroom::operate
