// A command needs two operators if it loosens anything at any later moment.
#include <random>

#include "days/night.h"
#include "operate/terms_request.h"

namespace headroom::operate {
namespace {

constexpr int times = 4;

// Of one account's cap, and of its hard maximum on an order's size.
class Loosening : public Night, public testing::WithParamInterface<Term> {
protected:
    TermsRow any_change(int now) {
        const auto end = static_cast<int>(random_() % (times + 2));
        TermsRow row{{.scope = Scope::account,
                      .layer = GetParam() == Term::cap ? Layer::by_hand : Layer::controls,
                      .until = end == 0                    ? Until::close
                               : end > now && end <= times ? Until{end}
                                                           : Until::changed}};
        const auto value = static_cast<std::int64_t>(random_() % 5);
        row.values[GetParam()] = value != 0                ? value
                                 : GetParam() == Term::cap ? money_max.micros
                                                           : term::unset;
        return row;
    }

    static void give(ledger::Books& books, const TermsRow& row) {
        if (GetParam() != Term::cap) return books.apply(command_for(row));
        books.apply(Command{.kind = CommandKind::cap_limit,
                            .amount = Money{row.values[Term::cap]},
                            .until = row.key.until});
    }

    static std::int64_t in_force(const ledger::Books& books) {
        return GetParam() == Term::cap ? books.account({}).cap.micros
                                       : books.client_terms_of({})[GetParam()];
    }

    // What holds after each step of each future, as the day may close between any two times.
    static std::vector<std::int64_t> futures_of(const ledger::Books& present, int now) {
        std::vector<std::int64_t> all{in_force(present)};
        for (int close = now; close <= times; ++close) {
            ledger::Books books = present;
            for (int time = now; time <= times; ++time) {
                books.apply(records::TermsLapsed{Until{time}});
                all.push_back(in_force(books));
                if (time == close) books.apply(records::TermsLapsed{Until::close});
                all.push_back(in_force(books));
            }
        }
        return all;
    }

    [[nodiscard]] bool needs_two(const TermsRow& change) const {
        const auto rows = books_->terms().book.rows_of(Scope::account, 0);
        return may_loosen(change, {rows.begin(), rows.end()}) ||
               (GetParam() == Term::cap && change.values[Term::cap] > in_force(*books_));
    }

    std::mt19937 random_{1};
};

TEST_P(Loosening, AtAnyLaterMomentNeedsTwoOperators) {
    found({});
    const ledger::Books fresh = *books_;
    int alone = 0;
    for (int game = 0; game < 150; ++game) {
        books_ = std::make_unique<ledger::Books>(fresh);
        for (int now = 0; now < times;) {
            const TermsRow change = any_change(now);
            const bool is_alone = !needs_two(change);
            const auto before = futures_of(*books_, now);
            give(*books_, change);
            ASSERT_TRUE(!is_alone ||
                        std::ranges::equal(futures_of(*books_, now), before, std::less_equal()))
                << "game " << game;
            alone += is_alone ? 1 : 0;
            if (random_() % 3 == 0) books_->apply(records::TermsLapsed{Until{++now}});
            if (random_() % 8 == 0) books_->apply(records::TermsLapsed{Until::close});
        }
    }
    EXPECT_GT(alone, 300) << "one operator can still tighten";
}

INSTANTIATE_TEST_SUITE_P(Terms, Loosening, testing::Values(Term::cap, Term::quantity_max));

}  // namespace
}  // namespace headroom::operate
