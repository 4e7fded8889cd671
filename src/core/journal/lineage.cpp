#include "journal/lineage.h"

namespace headroom::journal {

namespace {

auto term_after(const std::vector<Term>& terms, Index index) {
    return std::upper_bound(terms.begin(), terms.end(), index,
                            [](Index wanted, Term term) { return wanted < term.first; });
}

}  // namespace

Epoch Lineage::epoch_at(Index index) const {
    if (index == 0 || index > last) return 0;
    return std::prev(term_after(terms, index))->epoch;
}

Index Lineage::term_end(Index index) const {
    const auto next = term_after(terms, index);
    return next == terms.end() ? last : next->first - 1;
}

bool Lineage::valid() const {
    if (terms.empty()) return last == 0;
    Term previous;
    for (const Term term : terms) {
        if (term.epoch <= previous.epoch || term.first <= previous.first) return false;
        previous = term;
    }
    return terms.front().first == 1 && previous.first <= last && last <= index_max;
}

void Lineage::truncate(Index new_last) {
    last = std::min(last, new_last);
    while (!terms.empty() && terms.back().first > last) terms.pop_back();
}

Index common_prefix(const Lineage& left, const Lineage& right) {
    const auto differing =
        std::mismatch(left.terms.begin(), left.terms.end(), right.terms.begin(), right.terms.end());
    if (differing.first == left.terms.begin()) return 0;
    const Index shared = std::prev(differing.first)->first;
    return std::min(left.term_end(shared), right.term_end(shared));
}

}  // namespace headroom::journal
