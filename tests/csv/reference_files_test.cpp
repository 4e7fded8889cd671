#include "csv/reference_files.h"

#include "base/wire.h"
#include "csv/folder.h"
#include "csv/table_files.h"

namespace headroom::csv {
namespace {

using testing::HasSubstr;

constexpr const char* instrument_header =
    "symbol,underlying,sector,kind,multiplier,price,scan_range,strike,expiry_days,volatility\n";

class ReferenceFolder : public FolderTest {
protected:
    ReferenceFolder() { put_all(); }

    void put_all() {
        put_instruments(
            "ACME C100,ACME,,Call,100,,,100,30,0.25\n"
            "ACME,ACME,tech,stock,1,101.25,0.12,,,\n"
            "OIL,,energy,future,1000,-3.5,0.2,,,\n");
        put("accounts.csv",
            "account,desk,kind,equity,cancel_on_deficit\n007,=A,client,1000.5,\nB,\"x,y\",house,-2,"
            "No\n");
        put("positions.csv",
            "account,symbol,quantity\n007,ACME,10\nB,OIL,5\n007,ACME,-25\nB,OIL,-5\n");
    }
    std::filesystem::path put_instruments(const std::string& rows) {
        return put("instruments.csv", instrument_header + rows);
    }
    // It mends the files again, for the next case.
    std::string error() {
        const auto reference = load_new_reference(folder_);
        put_all();
        return reference ? "" : reference.error();
    }
};

TEST_F(ReferenceFolder, Loads) {
    const Reference reference = load_new_reference(folder_).value();
    const Contract& option = reference.contract(InstrumentId{2});
    EXPECT_EQ(reference.find_instrument("ACME C100"), InstrumentId{2});
    EXPECT_EQ(option.underlying, reference.find_instrument("ACME"));
    EXPECT_EQ(option.opening_price, Price{101'250'000});
    EXPECT_EQ(option.scan_range, 0.12);
    EXPECT_EQ(option.volatility, 0.25);

    const Account& first = reference.accounts()[0];
    EXPECT_EQ(first.name, "007");
    EXPECT_EQ(first.equity, Money{1'000'500'000});
    EXPECT_TRUE(first.cancel_on_deficit);
    ASSERT_EQ(first.positions.size(), 1);
    EXPECT_EQ(first.positions[0].quantity, -15);
    EXPECT_FALSE(reference.accounts()[1].cancel_on_deficit);
    EXPECT_TRUE(reference.accounts()[1].positions.empty());
}

TEST_F(ReferenceFolder, WhatIsWrittenLoadsAsItWas) {
    const Reference before = load_new_reference(folder_).value();
    ASSERT_TRUE(write_reference(before, folder_ / "copy"));
    const Reference after = load_reference(folder_ / "copy").value();
    EXPECT_EQ(wire::encode<std::vector<Instrument>>(after.instruments()),
              wire::encode<std::vector<Instrument>>(before.instruments()));
    EXPECT_EQ(wire::encode<std::vector<Account>>(after.accounts()),
              wire::encode<std::vector<Account>>(before.accounts()));
}

TEST_F(ReferenceFolder, OnlyOptionsThatPayCashHaveInterest) {
    const auto load = [&](const std::string& rows) {
        put("instruments.csv",
            "symbol,underlying,sector,kind,multiplier,price,scan_range,strike,expiry_days,"
            "volatility,settlement,carry_rate,carry_yield\n"
            "SPX,,index,stock,1,6000,0.1,,,,cash,,\nES,,index,future,50,6000,0.1,,,,cash,,\nACME,,"
            "tech,stock,1,100,0.1,,,,,,\n" +
                rows);
        put("positions.csv", "account,symbol,quantity\n");
        return load_new_reference(folder_);
    };
    const Reference first =
        load("P,SPX,,put,100,,,9000,730,0.2,,4%,0.013\nC,ES,,call,50,,,6000,30,0.2,,0.04,\n")
            .value();
    ASSERT_TRUE(write_reference(first, folder_ / "copy"));
    for (const Reference& each : {first, load_reference(folder_ / "copy").value()}) {
        const Contract put = each.contract(each.find_instrument("P").value());
        EXPECT_EQ(put.carry_rate, 4000);
        EXPECT_EQ(put.carry_yield, 1300);
        EXPECT_EQ(each.contract(each.find_instrument("C").value()).carry_yield, 4000);
    }
    for (const auto& [row, cause] :
         {std::pair{"P,ACME,,put,100,,,90,30,0.2,,0.04,\n", "exercised early"},
          {"P,SPX,,put,100,,,90,30,0.2,,4,\n", "write 4% as 0.04"},
          {"P,SPX,,put,100,,,90,30,0.2,,0.04,-0.01\n", "column carry_yield"},
          {"S,,tech,stock,1,100,0.1,,,,,0.04,\n", "only a call or a put"}}) {
        EXPECT_THAT(load(row).error(), testing::HasSubstr(cause));
    }
}

TEST_F(ReferenceFolder, EachContractHasItsTickAndCollar) {
    const auto load = [&](const std::string& rows) {
        put("instruments.csv",
            "symbol,sector,kind,multiplier,price,scan_range,tick,market_collar\n" + rows);
        put("positions.csv", "account,symbol,quantity\n");
        return load_new_reference(folder_);
    };
    const Reference first = load(
                                "JPY,fx,future,12500000,0.0066675,0.04,0.0000005,\n"
                                "ZN,rates,future,1000,110,0.02,0.0078125,0.05%\n")
                                .value();
    ASSERT_TRUE(write_reference(first, folder_ / "copy"));
    for (const Reference& each : {first, load_reference(folder_ / "copy").value()}) {
        const Contract yen = each.contract(each.find_instrument("JPY").value());
        const Contract note = each.contract(each.find_instrument("ZN").value());
        EXPECT_EQ(billionths_in(yen.tick), 500);
        EXPECT_EQ(yen.opening_price, Price{6668});
        EXPECT_EQ(billionths_in(note.tick), 7'812'500);
        EXPECT_DOUBLE_EQ(collar_of(note.market_collar, 0.01), 0.0005);
    }
    for (const auto& [ending, cause] : {std::pair{"0.07,", "column tick"},
                                        {"-1,", "column tick"},
                                        {"1/32,", "column tick"},
                                        {",5", "write 1% as 0.01"}}) {
        EXPECT_THAT(load(fmt::format("ES,x,future,50,6000,0.1,{}\n", ending)).error(),
                    testing::HasSubstr(cause));
    }
}

TEST_F(ReferenceFolder, IdsAndSectorsAreTheSameInAnyOrderOfRows) {
    const Reference first = load_new_reference(folder_).value();
    put_instruments(
        "OIL,,energy,future,1000,-3.5,0.2,,,\n"
        "ACME,ACME,tech,stock,1,101.25,0.12,,,\n"
        "ACME C100,ACME,,Call,100,,,100,30,0.25\n");
    put("accounts.csv",
        "account,desk,kind,equity,cancel_on_deficit\nB,\"x,y\",house,-2,No\n007,=A,client,1000.5,"
        "\n");
    for (const Reference& second :
         {load_new_reference(folder_).value(), load_reference(folder_).value()}) {
        EXPECT_EQ(wire::encode(second.since({})), wire::encode(first.since({})));
    }

    const Reference old = load_reference(folder_, Numbering::by_row).value();
    EXPECT_EQ(old.find_instrument("OIL"), InstrumentId{0});
    EXPECT_EQ(old.find_account("B"), AccountId{0});
    ASSERT_TRUE(write_reference(old, folder_ / "copy"));
    EXPECT_EQ(wire::encode(load_new_reference(folder_ / "copy").value().since({})),
              wire::encode(old.since({})));
}

TEST_F(ReferenceFolder, BadInstrumentsAreNamed) {
    const std::pair<const char*, const char*> cases[] = {
        {"A,,t,stock,1,,0.1\n", "instruments.csv, line 2, column price: it is empty"},
        {"A,,t,bond,1,1,0.1\n", "'bond' is not one of stock, future, call, put"},
        {"A,,t,stock,1,1,12\n", "line 2: scan_range must be"},
        {"A,B,t,stock,1,1,0.1\n", "column underlying"},
        {"A,,t,stock,1,1,0.1\nA,,t,stock,1,1,0.1\n", "line 3: the symbol 'A' exists already"},
        {"P,Z,t,put,1,,0.1,1,1,1\nA,,t,stock,1,1,0.1\n", "line 2: the underlying 'Z' is not"},
        {"A,,,stock,1,1,0.1\n", "line 2, column sector: it names no sector"},
        {"A,,#N/A,stock,1,1,0.1\n", "line 2, column sector: it names no sector"},
        {"A,,t,stock,100,1,0.1,95,30,0.2\n", "column strike: only a call or a put"},
        {"A,,t,stock,1,0.0000004,0.1\n", "column price: '0.0000004' has more than six decimals"},
        {"", "it lists no instruments"},
    };
    for (const auto& [rows, cause] : cases) {
        std::filesystem::remove(folder_ / "positions.csv");
        put_instruments(rows);
        EXPECT_THAT(error(), HasSubstr(cause));
    }
}

TEST_F(ReferenceFolder, BadAccountsAndPositionsAreNamed) {
    put("accounts.csv", "account,desk,kind,equity\nA,d,client,1\nA,d,client,1\n");
    EXPECT_THAT(error(), HasSubstr("accounts.csv, line 3: the account 'A' exists already"));
    std::filesystem::remove(folder_ / "accounts.csv");
    EXPECT_THAT(error(), HasSubstr("accounts.csv: can't open it"));
    put("positions.csv", "account,symbol,quantity\n7,ACME,1\n");
    EXPECT_THAT(error(), HasSubstr("positions.csv, line 2, column account: '7' is not"));
    put("positions.csv", "account,symbol,quantity\nB,NONE,1\n");
    EXPECT_THAT(error(), HasSubstr("column symbol: 'NONE' is not a known symbol"));
    put("positions.csv", "account,symbol,quantity\nB,OIL,1e12\nB,OIL,1\n");
    EXPECT_THAT(error(), HasSubstr("line 3, column quantity: the rows add up"));
    put("positions.csv", "account,symbol,quantity\nB,OIL,1e12\n");
    EXPECT_THAT(error(), HasSubstr("positions.csv: the positions of 'B' come to"));
}

TEST_F(ReferenceFolder, ASideMustAgreeWithTheSign) {
    const std::string header = "account,symbol,Side,quantity\n";
    put("positions.csv", header + "B,ACME,Short,\"-1,000\"\nB,OIL,L,5\n");
    EXPECT_EQ(load_new_reference(folder_).value().accounts()[1].positions.at(0).quantity, -1000);
    for (const char* row : {"B,ACME,Short,1000", "B,ACME,buy,-1", "B,ACME,2,1000"}) {
        put("positions.csv", header + row);
        EXPECT_THAT(error(), HasSubstr("positions.csv, line 2, column side: "));
    }
}

TEST_F(ReferenceFolder, ANameDoesNotDecideHowNumbersAreWritten) {
    put("accounts.csv", "account;desk;kind;equity\n1001.01;d;client;250.000\n");
    EXPECT_THAT(error(), HasSubstr("'250.000' is ambiguous"));
}

TEST_F(ReferenceFolder, AllFilesAndImportsAreInOneCurrency) {
    const std::string accounts = "account,desk,kind,equity,Currency\n";
    const auto import_error = [&](const std::string& currency) {
        const ReferenceFiles files{.accounts = put(".new", accounts + "C,d,house,1," + currency)};
        const auto more = extend_reference(load_new_reference(folder_).value(), files, folder_);
        return more ? "" : more.error();
    };
    EXPECT_THAT(import_error("JPY"), HasSubstr("column Currency: 'JPY'"));
    put("accounts.csv", accounts + "007,d,client,1,USD\nB,d,client,1,USD\n");
    EXPECT_EQ(import_error("USD"), "");
    EXPECT_THAT(import_error("JPY"), HasSubstr("'JPY': other rows have 'USD'"));
    put("positions.csv", "account,symbol,quantity,ccy\nB,OIL,1,EUR\n");
    EXPECT_THAT(error(), HasSubstr("line 2, column ccy: 'EUR': other rows have 'USD'"));
}

TEST_F(ReferenceFolder, AFileThatWouldBeSkippedIsRefused) {
    for (const char* name : {"Positions.csv", "positions.CSV", "position.csv", "positions.csv.gz",
                             "positions.csv.txt", "Positions (1).xlsx", "holdings.csv"}) {
        std::filesystem::rename(folder_ / "positions.csv", folder_ / name);
        EXPECT_THAT(error(), HasSubstr(std::string(name) + ": it would not be read"));
        std::filesystem::remove(folder_ / name);
    }
    for (const char* name : {"positions.csv.zst", "POSITIONS.csv", "accounts-2.csv"}) {
        put(name, "");
        EXPECT_THAT(error(), HasSubstr(std::string(name) + ": only "));
        std::filesystem::remove(folder_ / name);
    }
    for (const char* name : {"README.md", "positions.csv.bak", "._positions.csv", "orders.csv"}) {
        put(name, "");
    }
    EXPECT_EQ(error(), "");
}

TEST_F(ReferenceFolder, AWorkloadsEventsAreNeverSkipped) {
    put("orders.csv", "");
    const auto refusal_of = [&](const char* name) {
        const auto file = put(name, "time_us,account,amount\n");
        const auto checked = check_workload_folder(folder_, {});
        EXPECT_TRUE(check_workload_folder(folder_, file));
        std::filesystem::remove(file);
        return checked ? "" : checked.error();
    };
    EXPECT_THAT(refusal_of("Ticks.csv"), HasSubstr("save it as ticks.csv"));
    put("ticks.csv", "");
    EXPECT_THAT(refusal_of("Faults.csv"), HasSubstr("save it as faults.csv"));
    EXPECT_THAT(refusal_of("dividends.csv"), HasSubstr("no events of this kind"));
}

TEST_F(ReferenceFolder, AFoundedClustersFilesKeepTheMeaningThatTheyHad) {
    put_instruments("X,,,stock,1,0.0067125,0.1\nY,,,stock,1,1,0.1,5\n");
    put("accounts.csv", "account,desk,kind,equity,currency\nA,d,client,1,USD\nB,d,client,1,JPY\n");
    put("positions.csv", "account,symbol,side,quantity\nA,X,short,2.000\n");
    put("Positions.csv", "account,symbol,quantity\nB,X,1\n");
    const Reference reference = load_reference(folder_).value();
    EXPECT_EQ(reference.contract(InstrumentId{0}).opening_price, Price{6713});
    EXPECT_EQ(reference.contract(InstrumentId{1}).sector, 0U);
    EXPECT_EQ(reference.accounts()[0].positions.at(0).quantity, 2);
    EXPECT_TRUE(reference.accounts()[1].positions.empty());
}

TEST_F(ReferenceFolder, ABusinessDateIsReadOrRefused) {
    const auto put_dated = [&](const std::string& date) {
        put("instruments.csv",
            "symbol,sector,kind,multiplier,price,scan_range,business_date\n"
            "ACME,tech,stock,1,100,0.1," +
                date + "\nOIL,oil,future,1,5,0.1," + date + "\n");
    };
    for (const char* date : {"2027-03-19", "20270319"}) {
        put_dated(date);
        EXPECT_EQ(date_text(load_new_reference(folder_).value().date()), "2027-03-19");
        EXPECT_EQ(date_text(load_reference(folder_).value().date()), "2027-03-19");
    }
    EXPECT_EQ(load_reference(folder_, Numbering::by_name_undated).value().date(), Date::unknown);
    for (const char* date : {"3/19/2027", "19.03.2027", "46465", "2027-03-19 00:00"}) {
        put_dated(date);
        EXPECT_EQ(load_reference(folder_).value().date(), Date::unknown);
        EXPECT_THAT(extend_reference({}, {folder_ / "instruments.csv"}).error(), HasSubstr(date));
        EXPECT_THAT(error(), HasSubstr("line 2, column business_date"));
    }
}

TEST_F(ReferenceFolder, AContractsMonthAndSettlementTimeAreReadAndWritten) {
    const auto put_with = [&](const std::string& stock, const std::string& call) {
        put("instruments.csv",
            "symbol,underlying,sector,kind,multiplier,price,scan_range,strike,expiry_days,"
            "volatility,contract_month,settlement_time\nACME,,tech,stock,1,100,0.1,,,," +
                stock + "\nOIL,,energy,future,1,5,0.2,,,,208412,\nC,OIL,,call,1,,,5,30,0.25," +
                call + "\n");
    };
    put_with(",", "2027-05,Open");
    ASSERT_TRUE(write_reference(load_new_reference(folder_).value(), folder_));
    const Reference firm = load_new_reference(folder_).value();
    const auto terms = [&](const char* symbol) {
        return firm.contract(firm.find_instrument(symbol).value());
    };
    EXPECT_EQ(terms("C").named_month(), std::chrono::year{2027} / 5);
    EXPECT_TRUE(terms("C").settles_at_open && !terms("C").settles_at_close);
    EXPECT_EQ(terms("OIL").named_month(), std::chrono::year{2084} / 12);
    EXPECT_FALSE(terms("OIL").settles_at_open || terms("OIL").settles_at_close);
    EXPECT_FALSE(terms("ACME").named_month());
    for (const char* month : {"2027-13,", "May 27,", "2027-05-21,", "208501,"}) {
        put_with(",", month);
        EXPECT_THAT(error(), HasSubstr("line 4, column contract_month"));
    }
    put_with(",open", ",");
    EXPECT_THAT(error(), HasSubstr("line 2, column settlement_time"));
}

TEST_F(ReferenceFolder, AnImportAddsNoAccountThatHadAnotherName) {
    const Reference base = load_new_reference(folder_).value();
    const auto import = [&](const std::string& former) {
        const std::string text = "account,desk,kind,equity,former_account\n7,d,client,1,";
        return extend_reference(base, {.accounts = put("more.csv", text + former)});
    };
    EXPECT_THAT(import("007").error(), HasSubstr("line 2, column former_account"));
    EXPECT_TRUE(import("7"));
}

TEST_F(ReferenceFolder, AdditionsFollowWhatExists) {
    const Reference base = load_new_reference(folder_).value();
    const ReferenceFiles files{put_instruments("OIL P5,OIL,,put,1000,,,5,10,0.5\n"),
                               put("accounts.csv", "account,desk,kind,equity\nC,d,client,1\n"),
                               put("positions.csv", "account,symbol,quantity\nC,OIL P5,2\n")};
    const Reference more = extend_reference(base, files).value();
    EXPECT_EQ(more.find_account("C"), AccountId{2});
    EXPECT_EQ(more.accounts()[2].positions.at(0).instrument, InstrumentId{3});

    put("positions.csv", "account,symbol,quantity\nB,OIL,2\n");
    EXPECT_THAT(extend_reference(base, files).error(),
                HasSubstr("'B' is not in the accounts file"));
}

TEST_F(ReferenceFolder, AnInstrumentNamesItsExchangeAndAnOptionFollowsItsUnderlying) {
    const auto put_with = [&](const std::string& node) {
        put("instruments.csv",
            "symbol,underlying,sector,kind,multiplier,price,scan_range,strike,expiry_days,"
            "volatility,venue,exchange_node\nACME,,tech,stock,1,100,0.1,,,,XNAS,exchange:1\n"
            "C,ACME,,call,100,,,100,30,0.25,XCBO,\nOIL,,energy,future,1,5,0.2,,,,XNYM," +
                node + "\n");
    };
    put_with("exchange:0");
    ASSERT_TRUE(write_reference(load_new_reference(folder_).value(), folder_));
    const Reference reference = load_new_reference(folder_).value();
    for (const auto& [symbol, exchange] : {std::pair{"ACME", 1}, {"C", 1}, {"OIL", 0}}) {
        const InstrumentId id = reference.find_instrument(symbol).value();
        EXPECT_EQ(exchange_of({.exchanges = 3}, id, reference.contract(id)), exchange);
    }
    put_with("XNYM");
    EXPECT_THAT(error(), HasSubstr("line 4, column exchange_node"));
    put_with("");
    EXPECT_THAT(error(), HasSubstr("'OIL' needs an exchange_node"));
}

}  // namespace
}  // namespace headroom::csv
