// A run of a model that gives only a limit, and the questions that find out which reduce-only
// orders raise no margin.
//
// Any part of any of them may fill. To close both legs of a hedge can lower the margin while either
// alone raises it, and the other way round. Margin is taken to be convex, so the corners decide,
// but there are too many. Yet an order that frees all that its lots could need alone is safe to
// leave out of any corner, as the model's bound covers putting them back. Only the others double
// the number of questions.
#pragma once

#include <map>

#include "model/groups.h"

namespace headroom::model {

class Inquiry {
public:
    static constexpr std::size_t questions_max = 24;
    static constexpr std::size_t doubling_max = 3;

    // Each closing adds its quantity to a holding, and together they pass no holding's zero. The
    // earlier ones come first.
    Inquiry(Portfolio portfolio, std::span<const Position> closings);

    // What the model is to be asked now.
    [[nodiscard]] const Portfolio& question() const { return question_; }
    // The run's end, or nothing if there is another question. Only the first can fail the run.
    std::optional<Result<Outcome>> take(Result<Outcome> answer);

private:
    using Corner = std::vector<bool>;  // Which closings have filled.

    struct Closing {
        std::size_t holding = 0;
        Quantity lots = 0;
        double alone = 0;  // The most that those lots can add to any margin.
    };
    // What is settled by the answers so far.
    struct Findings {
        std::vector<std::optional<double>> freed;  // By closing, for those that pass.
        std::vector<std::size_t> doubling;
        std::optional<Corner> unknown;
    };

    [[nodiscard]] Findings judge() const;
    [[nodiscard]] double freed_by(std::size_t first, std::size_t end, Findings& findings) const;
    [[nodiscard]] Portfolio portfolio_at(const Corner& corner) const;
    [[nodiscard]] Outcome conclude(const Findings& findings) const;

    Portfolio portfolio_;
    std::vector<Closing> closings_;
    Outcome outcome_;
    std::map<Corner, double> margins_;
    Corner asked_;
    Portfolio question_;
};

}  // namespace headroom::model
