// What an inquiry says about a held approval, against what its own gateway answers.
#include "gateway_core/guest.h"
#include "lookup/inquest.h"

namespace headroom::sim {
namespace {

// Keeps asking about one id, and starts afresh every so often, as another gateway would.
class Inquirer final : public Node {
public:
    Inquirer(Host& host, const Settings& settings, const Order& order, std::set<Fate>& heard)
        : host_(host), settings_(settings), order_(order), heard_(heard) {}

    void on_message(Instant now, NodeId from, Frame frame) override {
        if (inquest_) inquest_->on_message(now, from, frame);
    }
    Instant on_tick(Instant now) override {
        if (now >= afresh_at_) {
            afresh_at_ = now + 400ms;
            inquest_.emplace(settings_, order_.id.connection.incarnation, [this](auto... where) {
                return journal::make_reader(host_, settings_, where...);
            });
        }
        EXPECT_TRUE(inquest_->on_tick(now));
        const Fate fate = inquest_->ask({order_.id, order_.account}).outcome.fate;
        if (fate != Fate::unknown) heard_.insert(fate);
        return now + 5ms;
    }

private:
    Host& host_;
    const Settings& settings_;
    Order order_;
    std::set<Fate>& heard_;
    std::optional<lookup::Inquest> inquest_;
    Instant afresh_at_;
};

struct Held : Guest, Listener, testing::WithParamInterface<AnswerWhen> {
    // Its record is saved, and nobody has polled for its answer yet.
    void hold_an_order() {
        blueprint.settings.answer_when = GetParam();
        start();
        const Order held = order(roomy, 10);
        ASSERT_FALSE(checker().submit(held, {}));
        world().add({Role::tool, 7}, [=, this](Host& host) {
            return std::make_unique<Inquirer>(host, cluster->settings(), held, heard);
        });
        run_for(15ms);
    }
    void pause_until_reclaimed() {
        world().pause(node);
        run_for(3s);
        world().resume(node);
    }
    void on_answer(const Order& /*order*/, const Answer& answer) override { told = answer.reason; }

    std::set<Fate> heard;
    std::optional<Reason> told;
};

TEST_P(Held, AnApprovalThatIsWithdrawnAfterALongPauseWasNeverCalledApproved) {
    hold_an_order();
    pause_until_reclaimed();
    run_for(100ms);
    checker().poll(*this);
    run_for(2s);
    EXPECT_EQ(told, Reason::deadline_passed);
    EXPECT_EQ(heard, std::set{Fate::unsent});
}

TEST_P(Held, AnApprovalThatIsPolledLateIsDeniedEverywhere) {
    hold_an_order();
    run_for(500ms);
    checker().poll(*this);
    run_for(1s);
    EXPECT_EQ(told, Reason::deadline_passed);
    EXPECT_EQ(heard, std::set{Fate::denied});
    EXPECT_EQ(view().open_orders, 0U);
}

TEST_P(Held, AnOrderThatLeftIsApprovedAlthoughItsReleaseWasNeverSaved) {
    hold_an_order();
    for (const std::uint32_t keeper : {0, 1, 2}) world().stall(node, {Role::keeper, keeper}, 4s);
    checker().poll(*this);
    run_for(20ms);
    pause_until_reclaimed();
    run_for(2s);
    EXPECT_EQ(told, Reason::none);
    EXPECT_EQ(heard, std::set{Fate::approved});
}

INSTANTIATE_TEST_SUITE_P(Stricter, Held, testing::Values(AnswerWhen::copied, AnswerWhen::saved));

}  // namespace
}  // namespace headroom::sim
