// Every short story of one order in which some reports are held, and an operator dismisses them.
// Its client must end with the venue's count, all that is open must be charged, and its account
// must trade again.
#include "broker/model_game.h"

namespace headroom::broker {
namespace {

// A fill, a bust, a correction down or up, an amend and the operator. Capitals are held.
constexpr std::string_view moves = "fFbdDuUao";

class Story : public Game {
public:
    Story(std::string_view text, bool puts_back) : Game(0, /*sends_ahead=*/false), text_(text) {
        venue_.puts_back = puts_back;
    }

    void TestBody() override {
        OrderRequest first = order(++last_serial_, 100);
        first.venue_data = first.serial;
        told_[first_of_[1] = 1] = {1, first.quantity, first.price};
        request({first});
        for (const char move : text_) deliver_all(), make(move);
        deliver_all();
        for (int round = 0; round < 2; ++round) dismiss_held(), settle();
        const Told& told = told_.at(1);
        EXPECT_EQ(told.standing, venue_.orders[0].filled);
        EXPECT_EQ(told.is_open(), venue_.orders[0].open > 0);
        EXPECT_GE(told.quantity - told.used, venue_.orders[0].open);
        EXPECT_FALSE(is_stopped());
        if (HasFailure()) std::cerr << story_;
    }

private:
    void deliver_all() {
        for (pass(1ms); on_their_way_.size() + venue_.session.size() + venue_.copy.size() != 0;
             pass(1ms))
            pass_request(), deliver(false), deliver(true);
    }

    void make(char move) {
        venue_.currency = std::isupper(move) != 0 ? "EUR" : "";
        const int kind = std::tolower(move);
        const auto trade = std::ranges::find_if(venue_.trades, &ModelVenue::Trade::quantity);
        if (kind == 'o') {
            dismiss_held();
        } else if (kind == 'a') {
            OrderRequest next = amend(++last_serial_, told_[1].serial, 110 + amends_++);
            next.venue_data = next.serial;
            first_of_[next.serial] = 1;
            request({next});
        } else if (kind == 'f') {
            if (venue_.orders[0].open > 30) venue_.fill(0, 20 + std::ssize(venue_.trades));
        } else if (trade != venue_.trades.end()) {
            venue_.correct(*trade, kind == 'b' ? 0 : trade->quantity + (kind == 'u' ? 7 : -5));
        }
    }

    std::string text_;
    std::int32_t amends_ = 0;
};

TEST(ModelVenue, AnOrderAndItsClientFollowWhateverIsDismissed) {
    constexpr std::size_t size = moves.size();
    for (std::size_t number = 0; number < 4 * size * size * size && !HasFailure(); ++number) {
        const std::size_t rest = number / 4;
        const std::string text{moves[number % 2], moves[rest % size], moves[rest / size % size],
                               moves[rest / size / size]};
        const bool puts_back = number % 4 >= 2;
        SCOPED_TRACE(fmt::format("{}, puts back: {}", text, puts_back));
        Story(text, puts_back).TestBody();
    }
}

}  // namespace
}  // namespace headroom::broker
