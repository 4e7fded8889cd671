#include "csv/reader.h"

#include "csv/dates.h"
#include "csv/folder.h"
#include "csv/writer.h"

namespace headroom::csv {
namespace {

using testing::HasSubstr;

class Table : public FolderTest {
protected:
    // The rows as "name=micros", or the error.
    std::string read(std::string_view bytes) { return read_file(put("t.csv", bytes)); }

    static std::string read_file(const std::filesystem::path& file) {
        Reader reader(file, {{"name"}, {"unit_price", true, Holds::number}, {"note", false}});
        std::string rows;
        while (reader.next()) rows += fmt::format("{}={} ", reader.text(0), reader.micros(1));
        return reader.ok() ? rows : reader.status().error();
    }
};

TEST_F(Table, ReadsTheSameHoweverItWasSaved) {
    for (const char* bytes : {
             "name,unit_price\nA,1.5\nB,2\n",
             "name,unit_price\nA,1.5\nB,2",
             "\xEF\xBB\xBFname,unit_price\r\nA,1.5\r\nB,2\r\n",
             "name,unit_price\rA,1.5\rB,2\r",
             "name;unit_price\nA;1,5\nB;2\n",
             "name\tunit_price\nA\t1.5\nB\t2\n",
             " Unit Price ,Trader,NAME\n 1.5 ,x, A \n2,y,B\n",
             "Prices, \"as of\" today\n\nname,unit_price\n\nA,1.5\n,\nB,2\n\n",
             "\"name\";\"unit_price\"\n\"A\";\"1.5\"\n\"B\";\"+2.0e0\"\n",
             "name,unit_price\nA,1.5,\nB,2,\n",
             "name,unit_price,note\nA,1.5\nB,2,\"two\nlines\"\n",
         }) {
        EXPECT_EQ(read(bytes), "A=1500000 B=2000000 ") << bytes;
    }
}

TEST_F(Table, AThousandThatRunsIntoASkippedColumnIsRefused) {
    for (const std::string title : {"market_value", "ISIN", "order_id"}) {
        const std::string header = "name,unit_price," + title + "\n";
        for (const char* rows : {"A,1,600\n", "A,1,600\nB,-20,000\n", "B,5\nA,1,600\n"})
            EXPECT_THAT(read(header + rows), HasSubstr("1,600 may be one number")) << title << rows;
        EXPECT_EQ(read(header + "A,1,600\nB,2,\n"), "A=1000000 B=2000000 ");
        EXPECT_EQ(read(header + "A,1.0,600\n"), "A=1000000 ");
    }
    EXPECT_EQ(read("unit_price,#lot,name,note\n1,100,A\n"), "A=1000000 ");
    EXPECT_EQ(read("name,unit_price,#branch,note\nA,0,101\n"), "A=0 ");
    EXPECT_THAT(read("name,unit_price,#own\nB,5\nA,1,600\n"), HasSubstr("may be one number"));
}

TEST_F(Table, DecimalsAreExact) {
    EXPECT_EQ(read("name,unit_price\nA,9007199254.740993\nB,-.0000050\nC,1e-06\n"),
              "A=9007199254740993 B=-5 C=1 ");
}

TEST_F(Table, APriceThatSixDecimalsCantHoldIsRefused) {
    for (const std::string price : {"0.0000004", "-.0000005", "4e-7", "0.0067125", "0.1234564",
                                    "100000.0000001", "33.333333333333336"}) {
        EXPECT_THAT(read("name,unit_price\nA," + price),
                    HasSubstr("column unit_price: '" + price + "' has more than six decimals"));
    }
}

TEST_F(Table, A256thIsReadAsItsNearestMillionth) {
    EXPECT_EQ(read("name,unit_price\nA,119.9921875\nB,-1.00390625\n"), "A=119992188 B=-1003906 ");
    EXPECT_THAT(read("name,unit_price\nA,119.001953125"), HasSubstr("more than six decimals"));
}

TEST_F(Table, TheNoiseOfFloatingPointIsNoDecimal) {
    EXPECT_EQ(read("name,unit_price\nA,0.30000000000000004\nB,-99.99999999999997\n"
                   "C,0.299999999999997\nD,1.2500000000000002E-4\n"),
              "A=300000 B=-100000000 C=300000 D=125 ");
}

TEST_F(Table, AnotherColumnIsSkippedOnlyIfItCantChangeTheMeaning) {
    for (const char* bytes : {
             "name,unit_price,Account Name,ISIN,lastUpdated\nA,1,x,y,z\nB,2,u,v,w\n",
             "name,unit_price,#haircut\nA,1,0.5\nB,2,0.6\n",
             "name,unit_price,haircut\nA,1,\nB,2,\n",
             ",name,unit_price\n0,A,1\n1,B,2\n",
             "name,unit_price,as_of_date\nA,1,2024-01-02\nB,2,2024-01-02\n",
         }) {
        EXPECT_EQ(read(bytes), "A=1000000 B=2000000 ") << bytes;
    }
    for (const std::string title : {"L/S", "direction", "price_unit", "status", "Währung", "ccy",
                                    "currency_name", "nore", "date"}) {
        EXPECT_THAT(read("name,unit_price," + title + "\nA,1,x\nB,2,y\n"),
                    HasSubstr("column " + title + ": '"));
    }
    EXPECT_THAT(read(",name,unit_price\nshort,A,1\n"), HasSubstr("line 2, column 1: 'short'"));
    EXPECT_THAT(read("name,unit_price,\nA,1,000\n"), HasSubstr("line 2, column 3: '000'"));
}

TEST_F(Table, NegativesMayBeWrittenAsSpreadsheetsShowThem) {
    EXPECT_EQ(read("name,unit_price\nA,(1.5)\nB,\u22122\n"), "A=-1500000 B=-2000000 ");
}

TEST_F(Table, OtherNumbersInTheFileDecideWhatAMarkMeans) {
    EXPECT_EQ(read("name;unit_price\nA;1.234\nB;0,5\n"), "A=1234000000 B=500000 ");
    EXPECT_EQ(read("name;unit_price\nA;1.234\nB;0.5\n"), "A=1234000 B=500000 ");
    EXPECT_EQ(read("name,unit_price\nA,\"1,234\"\nB,\"1,234.5\"\n"), "A=1234000000 B=1234500000 ");
    EXPECT_EQ(read("name,unit_price\nA,1.234\n"), "A=1234000 ");
}

TEST_F(Table, DigitsMayBeGroupedBySpacesOrApostrophes) {
    EXPECT_EQ(read("name;unit_price\nA;1 234\nB;-1\u00A0234,567\nC;12\u202F000,5\nD;1'234\n"),
              "A=1234000000 B=-1234567000 C=12000500000 D=1234000000 ");
    for (const std::string text : {"1 2", "12 34", "1234 567", "1 234,567.8", "0,5 000"}) {
        EXPECT_THAT(read("name;unit_price\nA;" + text), HasSubstr("is not a number")) << text;
    }
}

TEST_F(Table, OnlyAFractionMayBeAPercentage) {
    Reader reader(put("t.csv", "n;m\n0,07;\n7%;\n7,0\u00A0%;\n%;\n"), {{"n"}});
    for (int row = 0; row < 3; ++row) {
        ASSERT_TRUE(reader.next());
        EXPECT_EQ(reader.fraction(0), 0.07);
    }
    ASSERT_TRUE(reader.next());
    reader.fraction(0);
    EXPECT_FALSE(reader.ok());
    EXPECT_THAT(read("name,unit_price\nA,7%\n"), HasSubstr("'7%' is not a number"));
}

TEST_F(Table, AnAmbiguousNumberIsAnError) {
    EXPECT_THAT(read("name;unit_price\nA;1.234\n"), HasSubstr("write 1234 or 1.2340"));
    EXPECT_THAT(read("name,unit_price\nA,\"1,234\"\n"), HasSubstr("'1,234' is ambiguous"));
    EXPECT_THAT(read("name;unit_price\nA;0.5\nB;0,5\nC;1.234\n"), HasSubstr("ambiguous"));
}

TEST_F(Table, ErrorsNameTheFileLineColumnAndCause) {
    const std::pair<std::string_view, const char*> cases[] = {
        {"title\r\nname,unit_price\r\n\"a\r\nb\",1\r\n\r\nB,x\r\n",
         "t.csv, line 6, column unit_price: 'x' is not a number"},
        {"name,unit_price\nA,\n", "line 2, column unit_price: it is empty"},
        {"name,unit_price\nA,nan\n", "'nan' is not a number"},
        {"name,unit_price\nA,\x1b[1m\n", "'?[1m' is not a number"},
        {"name\tunit_price\nA\t1.000\n", "'1.000' is ambiguous"},
        {"name,unit_price\nA,1e13\n", "too large"},
        {"name,unit_price\nA,1,000\n", "line 2: the row has 3 fields, not 2"},
        {"name,unit_price,note\nA,1,\nB,1,000,\n", "line 3: the row has 4 fields, not 3"},
        {"name,unit_price\nA,1\n\"B,2\nC,3\n", "line 3: a quote is never closed"},
        {"name,unit_price\nA\"x,1\n", "line 2: a stray quote"},
        {"name,unit_price\nCaf\xE9,1\n", "column name: this is not UTF-8"},
        {{"n\0a\0m\0e\0", 8}, "not UTF-8"},
        {"A,1\nname,unit_price\nz,2\n", "line 1: this row is above the header"},
        {"name,cost\n", "line 1: the header has no column unit_price"},
        {"name,unit_price,Name\n", "the column name twice"},
        {"", "no header row"},
    };
    for (const auto& [bytes, error] : cases) EXPECT_THAT(read(bytes), HasSubstr(error));
    EXPECT_THAT(read_file(folder_ / "none.csv"), HasSubstr("none.csv: can't open it"));
    EXPECT_THAT(read("name,unit_price\n\"" + std::string(2 << 20, 'x')), HasSubstr("1 MiB"));
}

TEST_F(Table, ANumberThatRunsIntoTheNextColumnIsRefused) {
    for (const char* bytes : {"name,unit_price,memo\nA,-1,500,\n", "name,unit_price,memo\nA,1,5\n",
                              "name,unit_price,trader\nA,1,500.25,\nB,2,000,\n",
                              "name,unit_price,Trade Notes\nA,2,fine\nB,(1,500)\n"}) {
        EXPECT_THAT(read(bytes), HasSubstr("quote")) << bytes;
    }
    for (const char* bytes :
         {"name,unit_price,order_id\nA,1,5000\n", "name,unit_price,#memo\nA,1,500\n",
          "name;unit_price;memo\nA;1;500\n", "name,unit_price,memo\nA,1,fine,\n"}) {
        EXPECT_EQ(read(bytes), "A=1000000 ") << bytes;
    }
    EXPECT_EQ(read("name,unit_price,cost\nA,1,500,\nB,2,7.5,\n"), "A=1000000 B=2000000 ");
}

TEST_F(Table, ARowAboveTheHeaderIsRefusedWhicheverColumnsItFills) {
    const auto error = [&](const std::string& above) {
        const Reader reader(put("t.csv", above + "\nsymbol;kind;scan_range;strike\nZ;stock;1;\n"),
                            {{"symbol", true, Holds::key},
                             {"kind"},
                             {"scan_range", true, Holds::number},
                             {"strike", false, Holds::number}});
        return reader.ok() ? "" : reader.status().error();
    };
    for (const char* row : {"A;stock;50%;", "A;call;;100", "A;;0,5;", "A;b;c;d"})
        EXPECT_THAT(error(row), HasSubstr("line 1: this row is above the header")) << row;
    for (const char* title : {"Terms", "As of;2027-03-19", "2027", ";Rows:;12"})
        EXPECT_EQ(error(title), "") << title;
}

TEST_F(Table, AnIntegerMustBeWholeAndInRange) {
    const auto integer = [&](const std::string& text) {
        Reader reader(put("t.csv", "n\n" + text), {{"n"}});
        const std::int64_t value = reader.next() ? reader.integer(0, -5, 5000) : 0;
        return reader.ok() ? std::to_string(value) : reader.status().error();
    };
    EXPECT_EQ(integer("12.0"), "12");
    EXPECT_EQ(integer("1e3"), "1000");
    EXPECT_EQ(integer("\"1,000\""), "1000");
    EXPECT_THAT(integer("1.000"), HasSubstr("write 1000 or 1.0000"));
    EXPECT_THAT(integer("1.5"), HasSubstr("not a whole number"));
    EXPECT_THAT(integer("-6"), HasSubstr("from -5 to 5000"));
    EXPECT_THAT(integer("99999999999999999999"), HasSubstr("too large"));
}

TEST_F(Table, ACompressedTableOfManyBlocksComesBackWhole) {
    constexpr std::int64_t rows = 100'000;
    const std::filesystem::path file = folder_ / "t.csv.zst";
    Writer writer(file, {"name", "unit_price"});
    for (std::int64_t row = 0; row < rows; ++row) {
        writer.text(fmt::format("a,\"{}\"", row)).micros(row * 1001 - 500).end_row();
    }
    ASSERT_TRUE(writer.finish());
    ASSERT_EQ(find_table(folder_, "t"), file);

    Reader reader(file, {{"name"}, {"unit_price"}});
    std::int64_t row = 0;
    for (; reader.next(); ++row) {
        ASSERT_EQ(reader.text(0), fmt::format("a,\"{}\"", row));
        ASSERT_EQ(reader.micros(1), row * 1001 - 500);
        ASSERT_EQ(reader.line(), row + 2);
    }
    EXPECT_TRUE(reader.ok());
    EXPECT_EQ(row, rows);

    std::filesystem::resize_file(file, std::filesystem::file_size(file) - 1);
    EXPECT_THAT(read_file(file), HasSubstr("cut short"));
}

TEST_F(Table, TextIsGuardedFromSpreadsheetsAndReadsBackUnchanged) {
    Writer writer(folder_ / "t.csv", {"name", "unit_price"});
    for (const char* name : {"=1+1", "'x", "@a;b", "007"}) writer.text(name).integer(-1).end_row();
    ASSERT_TRUE(writer.finish());
    std::ifstream file(folder_ / "t.csv");
    EXPECT_EQ(std::string(std::istreambuf_iterator<char>(file), {}),
              "name,unit_price\n'=1+1,-1\n''x,-1\n\"'@a;b\",-1\n007,-1\n");
    EXPECT_EQ(read_file(folder_ / "t.csv"),
              "=1+1=-1000000 'x=-1000000 @a;b=-1000000 007=-1000000 ");
}

TEST_F(Table, AFailedWriteIsReported) {
    EXPECT_THAT(Writer(folder_ / "no/t.csv", {"a"}).finish().error(), HasSubstr("can't write it"));
}

TEST_F(Table, ANameSaysNothingOfTheDecimalMark) {
    for (const std::string name : {"B", "1001.01", "123.456.789", "1,5"}) {
        EXPECT_EQ(read("name;unit_price\nA;0,5\n" + name + ";1.234\n"),
                  "A=500000 " + name + "=1234000000 ");
        EXPECT_THAT(read("name;unit_price\n" + name + ";1.234\n"), HasSubstr("ambiguous"));
    }
}

TEST(Dates, AreReadAsSpreadsheetsWriteThem) {
    const Date day = parse_date("2027-10-08").value_or(Date{});
    for (const char* text : {"10/8/2027", "08.10.27", "8-Oct-27", "08OCT2027", "October 8, 2027",
                             "2027-Oct-08", "10/8/27 16:00", "2027-10-08T16:00"}) {
        EXPECT_THAT(readings_of(text), testing::Contains(day)) << text;
    }
    for (const char* text :
         {"Fri Oct 8 06:00:00 2027", "Fri Oct  8 06:00:00 EDT 2027", "20271008-06:00:00",
          "20271008-06:00:00.123", "20271008060000", "20271008T060000Z", "08OCT2027:06:00:00",
          "Fri, 08 Oct 2027 06:00:00 +0000", "Fri Oct 8 06:00:00 -0400 2027", "6:00 AM Oct 8, 2027",
          "08-OCT-27 06.00.00.000 AM", "2027-10-08T06:00:00-04:00", "2027-10-08-06:00",
          "2027/10/8"}) {
        EXPECT_THAT(readings_of(text), testing::ElementsAre(day)) << text;
        EXPECT_TRUE(is_same_day(text, "20271008 07:15")) << text;
        EXPECT_FALSE(is_same_day(text, "20271007 06:00")) << text;
    }
    EXPECT_THAT(readings_of("Oct 8 06:00"), testing::IsEmpty());
    EXPECT_THAT(readings_of("today"), testing::IsEmpty());
}

}  // namespace
}  // namespace headroom::csv
